package org.peerlog.datalog.memory;

/** A reservation was refused, so the work that needed it must end and close its account. */
public final class MemoryLimitException extends RuntimeException {
  private final boolean isTooLargeAlone;
  private final boolean isOutOfFuel;

  private MemoryLimitException(boolean isTooLargeAlone, boolean isOutOfFuel) {
    super(
        isTooLargeAlone
            ? "the request needs more memory than one request may have on this node"
            : "this node's memory is full, and this request held the most of it",
        null,
        false,
        false);
    this.isTooLargeAlone = isTooLargeAlone;
    this.isOutOfFuel = isOutOfFuel;
  }

  /** For something that passes a fixed bound, whatever memory there is. */
  public static MemoryLimitException tooLarge() {
    return new MemoryLimitException(true, false);
  }

  /** For a step that takes too long. No reservation was refused, so other work may go on. */
  public static MemoryLimitException outOfFuel() {
    return new MemoryLimitException(true, true);
  }

  public static MemoryLimitException nodeIsFull() {
    return new MemoryLimitException(false, false);
  }

  public boolean isOutOfFuel() {
    return isOutOfFuel;
  }

  /** Whether it would have been refused on an idle node too, so that trying again is no use. */
  public boolean isTooLargeAlone() {
    return isTooLargeAlone;
  }
}
