package org.peerlog.simulation.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The only source of chance in a simulation. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Dice of their own, so that one part's throws don't shift another's. */
  public Dice split() {
    return new Dice(random.nextLong());
  }

  public long bits() {
    return random.nextLong();
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** From 0, and below 1. */
  public double unit() {
    return random.nextDouble();
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  public long below(long bound) {
    return random.nextLong(bound);
  }

  /** Both ends included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** Each order of magnitude is as likely as any other. */
  public long magnitude(long least, long most) {
    return Math.round(least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  public String pick(String... choices) {
    return choices[below(choices.length)];
  }

  public int pick(int... choices) {
    return choices[below(choices.length)];
  }

  public <T> List<T> shuffled(List<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }
}
