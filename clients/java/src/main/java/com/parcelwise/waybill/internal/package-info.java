/**
 * The rules by which queued writes get their ids and are sent, with no I/O. This is no part of the library's API.
 *
 * <p>It is a port of client/outbox/internal/machine, whose doc.go has the rules and their reasons. The transcripts in
 * clients/conformance hold both to the same steps. All times are in microseconds.
 */
package com.parcelwise.waybill.internal;
