// A claim as an event in its stream's record, such as "K7Q2M4X9B3TA 1799070000123456 LINEAGE 1-16,20".

const maxNumbers = 1000;
/** Libraries that do not know this word take a farewell for a claim of no writes. */
const farewellWord = " farewell";
const continuedWord = " continued";

/** The writes' ids count up from seq. */
export interface Claim {
  tag: string;
  seq: number;
  lineage: string;
  numbers: number[];
  /** It gives no ids, and says that the writes below its last number have ended, apart from those that it lists. */
  farewell?: boolean;
  /** A farewell that goes on from the one before says nothing of the writes below its first number. */
  continued?: boolean;
}

export function eventOf({ tag, seq, lineage, numbers, farewell, continued }: Claim): string {
  const ranges: string[] = [];
  for (let i = 0; i < numbers.length; i++) {
    const first = numbers[i];
    while (numbers[i + 1] === numbers[i] + 1) {
      i++;
    }
    ranges.push(first === numbers[i] ? `${first}` : `${first}-${numbers[i]}`);
  }
  return `${tag} ${seq} ${lineage} ${ranges.join(",")}${farewell ? farewellWord : ""}${continued ? continuedWord : ""}`;
}

/** Returns a claim of no writes if no outbox wrote the event. */
export function claimOf(text: string): Claim {
  const continued = text.endsWith(continuedWord);
  const event = continued ? text.slice(0, -continuedWord.length) : text;
  const farewell = event.endsWith(farewellWord);
  const words = (farewell ? event.slice(0, -farewellWord.length) : event).split(" ");
  const empty: Claim = { tag: words[0], seq: 0, lineage: "", numbers: [] };
  if (words.length !== 4 || numberOf(words[1]) === 0) {
    return empty;
  }
  const numbers: number[] = [];
  for (const range of words[3].split(",")) {
    const ends = range.split("-").map(numberOf);
    const [first, last] = [ends[0], ends[ends.length - 1]];
    if (first === 0 || last < first || numbers.length + last - first >= maxNumbers) {
      return empty;
    }
    for (let number = first; number <= last; number++) {
      numbers.push(number);
    }
  }
  return { tag: words[0], seq: numberOf(words[1]), lineage: words[2], numbers, farewell, continued };
}

function numberOf(text: string): number {
  return /^\d+$/.test(text) && Number.isSafeInteger(Number(text)) ? Number(text) : 0;
}
