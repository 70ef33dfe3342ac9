package org.peerlog.supply.feed.csv;

/** A file of which nothing more can be read. */
final class BadFileException extends RuntimeException {
  private final String file;
  private final int line;

  /**
   * @param line 0 if no one line is at fault
   */
  BadFileException(String file, int line, String message) {
    super(message, null, false, false);
    this.file = file;
    this.line = line;
  }

  void addTo(Notes mistakes) {
    mistakes.add(file, line, String.valueOf(getMessage()));
  }
}
