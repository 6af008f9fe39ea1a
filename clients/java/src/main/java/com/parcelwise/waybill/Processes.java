package com.parcelwise.waybill;

import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;

/** Tells whether the process that had an outbox still runs, when its lock is lost. */
final class Processes {
    static final String NONE = "-";

    private Processes() {}

    /** Names a running process as no other ever is. It is NONE if that has ended, or if this is not Linux. */
    static String name(String pid) {
        try {
            String stat = line("/proc/" + pid + "/stat"), boot = line("/proc/sys/kernel/random/boot_id");
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
            String state = fields[0], started = fields[19];
            return "ZX".contains(state) ? NONE : stat.split(" ")[0] + ":" + started + ":" + boot;
        } catch (IOException | RuntimeException e) {
            return NONE;
        }
    }

    static boolean runsElsewhere(String owner) {
        return !owner.equals(NONE) && !owner.equals(name("self")) && owner.equals(name(owner.split(":")[0]));
    }

    private static String line(String path) throws IOException {
        try (BufferedReader reader = new BufferedReader(new FileReader(path))) {
            return reader.readLine();
        }
    }
}
