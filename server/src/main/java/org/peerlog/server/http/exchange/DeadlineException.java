package org.peerlog.server.http.exchange;

/** A request's deadline passed while its text was still being read or planned. */
public final class DeadlineException extends RuntimeException {
  DeadlineException() {
    super(
        "the text could not be read and planned by its deadline; make it smaller, or allow more"
            + " time",
        null,
        false,
        false);
  }
}
