package org.peerlog.feed.csv;

/** A row that can't be read. The message names the column, and the reader adds the line. */
final class BadFieldException extends RuntimeException {
  BadFieldException(String message) {
    super(message, null, false, false);
  }
}
