package com.parcelwise.waybill;

import com.parcelwise.waybill.internal.KeyHash;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * How a client is told its cluster, and how an outbox remembers that.
 *
 * <p>Both are an id. Once the client has followed a restore, an outbox keeps the first cluster's id too, and a plus sign between them.
 * Nodes are asked whether they have replaced the first, since a second restore of one backup may not know of the other.
 * After any restore, a slash, the id of a source, a hyphen and the restore's time come last, so that nodes can tell a later restore from an earlier one.
 */
final class Clusters {
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");

    private Clusters() {}

    static boolean isId(String cluster) {
        return ID.matcher(cluster).matches();
    }

    /** It leaves out a name that is no id, as a gateway might tell one that would damage a file. */
    static String textOf(String first, String present, String source) {
        String text = isId(first) ? first : "";
        if (isId(present) && !present.equals(text)) {
            text = text.isEmpty() ? present : text + "+" + present;
        }
        return text.isEmpty() || !isId(source) ? text : text + "/" + source;
    }

    static List<String> idsOf(String text) {
        return Arrays.asList(text.replaceFirst("(/.*)-[0-9]+$", "$1").split("[+/]"));
    }

    /** The lineage of a cluster before any recovery, which is a digest in base 64. */
    static String lineageOf(String cluster) {
        StringBuilder text = new StringBuilder();
        for (long digest = KeyHash.of(cluster) | 1; digest != 0; digest <<= 6) {
            text.append(Token.BASE64.charAt((int) (digest >>> 58)));
        }
        return text.toString();
    }
}
