package org.peerlog.datalog.engine.origin;

/**
 * What an engine's own walks along one goal have shown: for how many rounds a call with a given
 * {@linkplain WalkOutline lead} can wait, and hardly ever make its walk longer. Until there is
 * evidence, and where a lead foretells nothing, that is none.
 */
final class CallSlack {
  /** Each more saves little, and is what a walk unlike the others can lose. */
  static final int MOST_ROUNDS = 4;

  static final int MOST_LEAD = 31;

  /** The share of calls that may prove to have had less slack than they are given. */
  private static final double RISK = 0.005;

  /** Counts are halved at so many, which is some tens of walks. */
  private static final int MEMORY_CALLS = 1 << 17;

  /** By lead, and then by the slack that the calls proved to have. */
  private final int[][] counts = new int[MOST_LEAD + 1][MOST_ROUNDS + 1];

  private final byte[] roundsByLead = new byte[MOST_LEAD + 1];
  private int total;

  int roundsFor(int lead) {
    return roundsByLead[lead];
  }

  /** The longest chain through a call with that lead ended so many rounds before its walk. */
  void count(int lead, int slack) {
    counts[lead][Math.min(slack, MOST_ROUNDS)]++;
    total++;
  }

  /** After the counts of a walk. A lead that is too rare to judge has the slack of a lesser one. */
  void review() {
    int rounds = 0;
    for (int lead = 0; lead <= MOST_LEAD; lead++) {
      int calls = 0;
      for (int count : counts[lead]) {
        calls += count;
      }
      if (RISK * calls >= 1) {
        rounds = 0;
        for (int tooLate = counts[lead][0];
            rounds < MOST_ROUNDS && tooLate + 1 <= RISK * calls;
            tooLate += counts[lead][rounds]) {
          rounds++;
        }
      }
      roundsByLead[lead] = (byte) rounds;
    }
    while (total >= MEMORY_CALLS) {
      halve();
    }
  }

  private void halve() {
    total = 0;
    for (int[] bySlack : counts) {
      for (int slack = 0; slack < bySlack.length; slack++) {
        bySlack[slack] /= 2;
        total += bySlack[slack];
      }
    }
  }
}
