package org.peerlog.acceptance.faults.load;

/** Something that must happen has not, though it was given ample time. */
public final class StalledException extends RuntimeException {
  public StalledException(String what) {
    super(what);
  }
}
