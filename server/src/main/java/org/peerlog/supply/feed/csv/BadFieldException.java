package org.peerlog.supply.feed.csv;

/** A row that can't be read. The message names the column, and the reader adds the line. */
final class BadFieldException extends RuntimeException {
  BadFieldException(String message) {
    super(message, null, false, false);
  }

  static BadFieldException notUtf8(String column) {
    return new BadFieldException(
        ("%s is not UTF-8 text; save the file as CSV UTF-8, or name its encoding in the mapping"
                + " file, as in encoding = windows-1252")
            .formatted(column));
  }
}
