// Making elements, and putting numbers into words. Strings always become text, never markup.

const $ = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("--")) element.style.setProperty(name, value);
    else if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const themeColour = (name) => getComputedStyle(document.body).getPropertyValue(name);

// Characters that hide or reorder text could make one event pass for another, so they are spelled out.
const visible = (text) =>
  text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (c) => `\\u{${c.codePointAt(0).toString(16)}}`);

const whole = (n) => Math.round(n).toLocaleString("en");
const brief = (n) => n.toLocaleString("en", { notation: "compact", maximumFractionDigits: 1 });
const counted = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const most = (numbers) => numbers.reduce((a, b) => (b > a ? b : a), 0);

function duration(seconds) {
  if (Number.isNaN(seconds)) return "–";
  if (seconds >= 1) return `${+seconds.toFixed(1)} s`;
  return `${+(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
}

// Go writes a day as "24h0m0s".
const goDuration = (text) => text.replace(/(?<=[hm])0s$/, "").replace(/(?<=h)0m$/, "");

