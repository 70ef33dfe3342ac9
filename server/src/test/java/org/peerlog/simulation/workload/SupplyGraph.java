package org.peerlog.simulation.workload;

import java.util.ArrayList;
import java.util.List;

/** Which parts go into which. Parts are numbered from 0, and part i is made by peer i mod n. */
final class SupplyGraph {
  enum Shape {
    /** One loop through every part. */
    RING,
    /** Tiers, with shared parts and a few edges back up. */
    TIERS,
    /** Many assemblies over one small, looped subgraph. */
    FUNNEL,
    /** Edges anywhere. */
    TANGLE
  }

  final Shape shape;
  private final List<List<Integer>> children = new ArrayList<>();

  SupplyGraph(Dice dice, int parts) {
    shape =
        parts > 60
            ? (dice.chance(0.15) ? Shape.RING : dice.pick(List.of(Shape.TIERS, Shape.FUNNEL)))
            : dice.pick(List.of(Shape.values()));
    int core = Math.min(12, Math.max(1, parts / 3));
    double loops = dice.chance(0.5) ? 0 : Math.min(0.2, 3.0 / parts);
    for (int part = 0; part < parts; part++) {
      List<Integer> below = new ArrayList<>();
      switch (shape) {
        case RING -> below.add((part + 1) % parts);
        case TIERS -> {
          for (int child = 3 * part + 1;
              child < Math.min(parts, 3 * part + dice.between(4, 6));
              child++) {
            below.add(child);
          }
          if (dice.chance(loops)) {
            below.add(part / dice.pick(3, 9));
          }
        }
        case FUNNEL -> {
          for (int left = dice.between(1, 2); left > 0; left--) {
            below.add(parts - 1 - dice.below(core));
          }
        }
        case TANGLE -> {
          for (int left = dice.pick(0, 1, 1, 1, 2, 3); left > 0; left--) {
            below.add(dice.below(parts));
          }
        }
      }
      children.add(below);
    }
  }

  int parts() {
    return children.size();
  }

  List<Integer> children(int part) {
    return children.get(part);
  }
}
