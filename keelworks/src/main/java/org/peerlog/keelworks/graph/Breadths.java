package org.peerlog.keelworks.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Random;

/**
 * How many components each part of a tier has: the quantiles of a Pareto law, shuffled and repeated
 * without end. Part n owns the edges from {@code firstEdge(n)} up to {@code firstEdge(n + 1)}.
 */
final class Breadths {
  static final int PERIOD = 256;

  private final int[] before = new int[PERIOD + 1];

  Breadths(double least, double exponent, long seed) {
    int[] breadths = new int[PERIOD];
    for (int i = 0; i < PERIOD; i++) {
      breadths[i] = (int) Math.round(least * StrictMath.pow((i + 0.5) / PERIOD, -1 / exponent));
    }
    IntArrays.shuffle(breadths, new Random(seed));
    for (int i = 0; i < PERIOD; i++) {
      before[i + 1] = before[i] + breadths[i];
    }
  }

  int firstEdge(int part) {
    return part / PERIOD * before[PERIOD] + before[part % PERIOD];
  }

  int owner(int edge) {
    return edge / before[PERIOD] * PERIOD + Members.floorIndex(before, edge % before[PERIOD]);
  }
}
