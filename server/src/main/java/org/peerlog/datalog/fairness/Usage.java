package org.peerlog.datalog.fairness;

/**
 * How much of something, usually time, each member and each token has used lately. All amounts are
 * halved at a fixed interval, so a steady use comes to once or twice that of one interval.
 *
 * <p>Invariant: at most {@link #MOST_TOKENS} names are kept for a member. Any others count as one.
 */
public final class Usage {
  static final int MOST_TOKENS = 256;

  private static final int FEW_TOKENS = 3;

  private final Shares shares = new Shares();
  private final long halfLifeMillis;
  private long halvedAt;

  public Usage(long halfLifeMillis) {
    this.halfLifeMillis = halfLifeMillis;
  }

  public void add(Asker asker, long amount, long now) {
    if (amount > 0) {
      at(now).add(listed(asker), amount);
    }
  }

  public long of(Asker asker, long now) {
    return at(now).of(listed(asker));
  }

  public long ofMember(int member, long now) {
    return at(now).ofMember(member);
  }

  /**
   * Whether this token has used that much, or its member's tokens have, leaving out the largest. A
   * token that has used under half as much may also leave out a few that have used more. So a few
   * busy tokens do not make their neighbours heavy, and new names do not make a member light.
   */
  public boolean isHeavy(Asker asker, long threshold, long now) {
    long ofMember = ofMember(asker.member(), now);
    if (ofMember < threshold) {
      return false;
    }
    long own = of(asker, now);
    int leftOut = own < threshold / 2 ? FEW_TOKENS : 1;
    return own >= threshold
        || ofMember - shares.ofLargestTokens(asker.member(), leftOut, threshold / 2) >= threshold;
  }

  private Asker listed(Asker asker) {
    return shares.tokensOf(asker.member()) < MOST_TOKENS || shares.of(asker) > 0
        ? asker
        : new Asker(asker.member(), "");
  }

  private Shares at(long now) {
    for (; !shares.isEmpty() && now - halvedAt >= halfLifeMillis; halvedAt += halfLifeMillis) {
      shares.halve();
    }
    if (shares.isEmpty()) {
      halvedAt = now;
    }
    return shares;
  }
}
