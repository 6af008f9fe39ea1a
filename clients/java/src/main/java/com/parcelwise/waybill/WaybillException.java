package com.parcelwise.waybill;

import java.io.IOException;

/** A request that failed. A write's outcome is a value, and is never thrown. */
public class WaybillException extends IOException {
    private static final long serialVersionUID = 1;

    /** Why, for programs, such as UNAUTHENTICATED. */
    public final String code;

    WaybillException(String code, String reason) {
        super(reason);
        this.code = code;
    }

    /** No node answered in time, or none took the token. */
    public static final class Unavailable extends WaybillException {
        private static final long serialVersionUID = 1;

        Unavailable(String code, String reason) {
            super(code, reason);
        }
    }

    /** The cluster would not take a read. Sending it again will not help. */
    public static final class Refused extends WaybillException {
        private static final long serialVersionUID = 1;

        /** With TRIMMED, the first position that is kept. With REWOUND or REPLACED, the last that is known. */
        public final long position;

        Refused(String code, String reason, long position) {
            super(code, reason);
            this.position = position;
        }
    }

    /** Carries one of these out of an iterator. */
    public static final class Unchecked extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unchecked(WaybillException cause) {
            super(cause);
        }

        @Override
        public synchronized WaybillException getCause() {
            return (WaybillException) super.getCause();
        }
    }
}
