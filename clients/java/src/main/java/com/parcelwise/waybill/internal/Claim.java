package com.parcelwise.waybill.internal;

import java.util.ArrayList;
import java.util.List;

/** An event in a stream's record, such as "K7Q2M4X9B3TA 1799070000123456 LINEAGE 1-16,20". The writes' ids count up from seq. */
final class Claim {
    /** Libraries that do not know this word take a farewell for a claim of no writes. */
    private static final String FAREWELL = " farewell", CONTINUED = " continued";

    final String tag, lineage;
    final long seq;
    final List<Long> numbers = new ArrayList<>();
    /** It gives no ids, and says that the writes below its last number have ended, apart from those that it lists. */
    boolean isFarewell;
    /** A farewell that goes on from the one before says nothing of the writes below its first number. */
    boolean isContinued;

    Claim(String tag, long seq, String lineage) {
        this.tag = tag;
        this.seq = seq;
        this.lineage = lineage;
    }

    /** Returns a claim of no writes if no outbox wrote the event. */
    static Claim parse(String text) {
        String event = text.replaceFirst(CONTINUED + "\\z", "");
        String[] words = event.replaceFirst(FAREWELL + "\\z", "").split(" ", -1);
        Claim empty = new Claim(words[0], 0, "");
        if (words.length != 4 || numberOf(words[1]) == 0) {
            return empty;
        }
        Claim claim = new Claim(words[0], numberOf(words[1]), words[2]);
        claim.isFarewell = event.endsWith(FAREWELL);
        claim.isContinued = text.endsWith(CONTINUED);
        for (String range : words[3].split(",", -1)) {
            String[] ends = range.split("-", -1);
            long first = numberOf(ends[0]), last = numberOf(ends[ends.length - 1]);
            if (first == 0 || last < first || claim.numbers.size() + last - first >= Sending.MAX_ITEMS) {
                return empty;
            }
            for (long number = first; number <= last; number++) {
                claim.numbers.add(number);
            }
        }
        return claim;
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(tag + " " + seq + " " + lineage);
        for (int i = 0; i < numbers.size(); i++) {
            long first = numbers.get(i);
            text.append(i == 0 ? ' ' : ',').append(first);
            while (i + 1 < numbers.size() && numbers.get(i + 1) == numbers.get(i) + 1) {
                i++;
            }
            if (first != numbers.get(i)) {
                text.append('-').append(numbers.get(i));
            }
        }
        return text.append(isFarewell ? FAREWELL : "").append(isContinued ? CONTINUED : "").toString();
    }

    /** Returns 0 unless the text is all digits, and under 2^53. */
    private static long numberOf(String text) {
        long number = text.matches("0*[0-9]{1,16}") ? Long.parseLong(text) : 0;
        return number < 1L << 53 ? number : 0;
    }
}
