package org.peerlog.cli.output;

/** Exit codes. Scripts rely on them. */
public final class Exit {
  public static final int OK = 0;
  public static final int FAILED = 1;
  public static final int BAD_INPUT = 2;
  public static final int INCOMPLETE = 3;
  public static final int BUSY = 4;

  /** Two answers that were compared are not the same. */
  public static final int DIFFERENT = 5;

  /** An audit is complete, and has findings. */
  public static final int FINDINGS = 6;

  private Exit() {}
}
