package org.peerlog.acceptance.faults.check;

/** What a history is held to. acceptance/promises.md says where each is made. */
public enum Promise {
  DURABLE("acknowledged writes survive, at both copies"),
  BOTH_COPIES("no write is acknowledged without both copies"),
  ONE_HISTORY("each version is one write, in the order acknowledged, and never goes back"),
  CONDITIONAL("if_version applies only on top of its version, and a 409 never applies"),
  FRESH("what is read holds every write acknowledged before, or else is what as_of names"),
  EXACT("a complete answer is exactly the fixpoint at its versions"),
  TRUE_ROWS("the rows of an incomplete answer are true"),
  NO_REPEATS("no row comes twice"),
  NAMED("an unreachable peer is named, once the deadline has passed"),
  CATCHES_UP_FIRST("a copy that can't know its disk to be current answers nothing"),
  AVAILABLE("a live node gives a verdict, which blames no peer that has a copy in reach"),
  RECOVERS("once the fault is mended, copies serve and writes resume"),
  FAILOVER_TIME("queries complete within 3 s of a kill or a pause"),
  RECOVERY_TIME("a returning node serves, and writes resume, within 20 s"),
  VERDICT_TIME("a verdict comes within 1 s of the deadline");

  final String text;

  Promise(String text) {
    this.text = text;
  }
}
