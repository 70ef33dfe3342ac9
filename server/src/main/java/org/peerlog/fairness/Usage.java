package org.peerlog.fairness;

/**
 * How much of something, usually time, each member and each token has used lately. All amounts are
 * halved at a fixed interval, so a steady use comes to once or twice that of one interval.
 *
 * <p>Invariant: at most {@link #MOST_TOKENS} names are kept for a member. Any others count as one.
 */
public final class Usage {
  static final int MOST_TOKENS = 256;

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
   * Whether this token has used that much, or its member's tokens have, leaving out the largest. So
   * one busy token does not make its neighbours heavy, and new names do not make a member light.
   */
  public boolean isHeavy(Asker asker, long threshold, long now) {
    long ofMember = ofMember(asker.member(), now);
    return ofMember >= threshold
        && (of(asker, now) >= threshold
            || ofMember - shares.ofLargestToken(asker.member()) >= threshold);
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
