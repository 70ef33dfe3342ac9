package org.peerlog.memory;

/** A reservation was refused, so the work that needed it must end and close its account. */
public final class MemoryLimitException extends RuntimeException {
  private final boolean isTooLargeAlone;

  private MemoryLimitException(boolean isTooLargeAlone) {
    super(
        isTooLargeAlone
            ? "the request needs more memory than one request may have on this node"
            : "this node's memory is full, and this request held the most of it",
        null,
        false,
        false);
    this.isTooLargeAlone = isTooLargeAlone;
  }

  /** For something that passes a fixed bound, whatever memory there is. */
  public static MemoryLimitException tooLarge() {
    return new MemoryLimitException(true);
  }

  public static MemoryLimitException nodeIsFull() {
    return new MemoryLimitException(false);
  }

  /** Whether it would have been refused on an idle node too, so that trying again is no use. */
  public boolean isTooLargeAlone() {
    return isTooLargeAlone;
  }
}
