package org.peerlog.keelworks;

import java.util.Arrays;
import org.peerlog.keelworks.graph.Dice;
import org.peerlog.keelworks.graph.Members;
import org.peerlog.keelworks.graph.Shuffle;

/**
 * An endless, repeatable sequence of audits.
 *
 * <p>The subject's tier is drawn first, which fixes the mix of answer sizes; then the subject, by a
 * Zipf law over that tier in the whole data set. One Zipf law over all tiers would let the size of
 * a few top subjects, and so the seed, decide p99. Origins follow a Zipf law of their own.
 */
public final class Audits {
  /** Which subjects are asked about. */
  public enum Subjects {
    /** The main job. */
    ZIPF,
    /** The same law over one subject in eight, which the other two never ask about. */
    WARM_UP,
    /** Each subject once, from the least popular up, until its tier has none left. */
    FRESH
  }

  public static final int LOWEST_TIER = 6;

  /** The share of audits for each tier from the lowest. */
  private static final double[] TIER_SHARES = {0.41, 0.34, 0.17, 0.0648, 0.013, 0.002, 0.0002};

  private static final double BUSIEST_ORIGIN = 0.1;
  private static final int WARM_UP_EVERY = 8;

  private final Members members;
  private final Subjects subjects;
  private final Dice layout;
  private final Dice draws;
  private final Shuffle[] popularity = new Shuffle[TIER_SHARES.length];
  private final long[] used = new long[TIER_SHARES.length];
  private final double[] originShares;
  private final Shuffle origins;
  private long drawn;

  /** Sequences with the same {@code stream} are the same. */
  public Audits(Keelworks world, Subjects subjects, long stream) {
    this.subjects = subjects;
    members = world.graph().members();
    layout = world.dice("popularity");
    draws = new Dice(world.dice("audits").bits(stream));
    int programmes = world.scale().programmes();
    Arrays.setAll(
        popularity,
        i -> new Shuffle(Math.multiplyExact(programmes, members.made(LOWEST_TIER + i))));
    origins = new Shuffle(members.count());
    originShares = originShares(members.count());
  }

  public Ask next() {
    long n = drawn++;
    int level = pick(TIER_SHARES, draws.unit(n, 0));
    Shuffle ranking = popularity[level];
    int rank = rank(level, ranking.size(), draws.unit(n, 1));
    int number = ranking.apply(rank, layout.below(ranking.size(), level, 0));
    int made = members.made(LOWEST_TIER + level);
    long subject = members.numbered(number / made, LOWEST_TIER + level, number % made);
    return Ask.audit(origin(pick(originShares, draws.unit(n, 2))), subject);
  }

  /** The tier of the subject for a draw from 0 to 1. */
  static int tier(double unit) {
    return LOWEST_TIER + pick(TIER_SHARES, unit);
  }

  /** The origin with this rank by share of the audits, from 0. */
  public int origin(int rank) {
    return origins.apply(rank, layout.below(origins.size(), -1, 0));
  }

  private int rank(int level, int size, double unit) {
    int reserved = Math.max(1, size / WARM_UP_EVERY);
    int open = size - reserved;
    return (int)
        switch (subjects) {
          case ZIPF -> Dice.zipf(unit, open);
          case WARM_UP -> open + Dice.zipf(unit, reserved);
          case FRESH -> open - 1 - used[level]++ % open;
        };
  }

  /** A Zipf law whose exponent gives the first a tenth; with ten peers or fewer, equal shares. */
  private static double[] originShares(int peers) {
    double[] shares = new double[peers];
    double low = 0;
    double high = 2;
    for (int i = 0; i < 30; i++) {
      double exponent = (low + high) / 2;
      Arrays.setAll(shares, rank -> StrictMath.pow(rank + 1, -exponent));
      double total = Arrays.stream(shares).sum();
      Arrays.setAll(shares, rank -> shares[rank] / total);
      if (shares[0] < BUSIEST_ORIGIN) {
        low = exponent;
      } else {
        high = exponent;
      }
    }
    return shares;
  }

  private static int pick(double[] shares, double unit) {
    int index = 0;
    for (double sum = shares[0]; sum <= unit && index < shares.length - 1; sum += shares[index]) {
      index++;
    }
    return index;
  }
}
