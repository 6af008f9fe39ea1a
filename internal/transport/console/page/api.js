// Asking the node that served the page.

const patience = 8000;

// get returns the status and the JSON. Without an answer the status is 0.
async function get(path, query = {}) {
  const token = sessionStorage.getItem("token");
  try {
    const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      cache: "no-store",
      signal: AbortSignal.timeout(patience),
    });
    return { status: response.status, body: await response.json() };
  } catch {
    return { status: 0, body: { reason: "this node does not answer" } };
  }
}

const reasonOf = ({ body }) => visible(body.reason ?? body.error ?? "");

