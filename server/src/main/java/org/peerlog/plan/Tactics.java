package org.peerlog.plan;

/** Switches for comparing rival designs. With none, this is textbook dQSQ. */
public final class Tactics {
  private static final String CHOSEN =
      System.getProperty("peerlog.tactics", "forward,trace,refine,generalize,sequel,complete");

  static final boolean FORWARD = CHOSEN.contains("forward");
  static final boolean TRACE = CHOSEN.contains("trace");
  static final boolean REFINE = CHOSEN.contains("refine");
  static final boolean GENERALIZE = CHOSEN.contains("generalize");
  static final boolean SEQUEL = CHOSEN.contains("sequel");
  public static final boolean COMPLETE = CHOSEN.contains("complete");

  private Tactics() {}
}
