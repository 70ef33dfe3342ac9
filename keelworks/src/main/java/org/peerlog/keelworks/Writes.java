package org.peerlog.keelworks;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.keelworks.graph.Dice;
import org.peerlog.keelworks.graph.Parts;

/**
 * What members write while auditors ask. A peer's k-th write is a pure function of k, so the number
 * of writes that each peer has taken, which a verdict's versions give, determines every answer.
 *
 * <p>Each peer has a cycle of amendments to parts that audits reach, found by walking down from
 * subjects as audits draw them. A write makes the next amendment and undoes the one made eight
 * writes before, so the data keeps changing without drifting from its shape. Immutable.
 */
public final class Writes {
  private static final int IN_FORCE = 8;
  private static final int MAX_AMENDMENTS = 512;
  private static final int WALKS_PER_PEER = 256;

  /** A stored fact; its values are strings and integers. */
  public record Fact(Relation relation, List<Object> values) {}

  /** One atomic write. */
  public record Write(List<Fact> remove, List<Fact> add) {}

  /**
   * One change, at position {@code slot} in the cycle of {@code peer}.
   *
   * @param component the part that it adds to the bill of {@code part}; or {@link Parts#NONE}, if
   *     it instead makes that part's certificate expire, or renews it
   */
  public record Amendment(int peer, int slot, long part, long component) {}

  private final Keelworks world;
  private final List<List<Amendment>> cycles = new ArrayList<>();
  private final Long2ObjectOpenHashMap<Amendment> byPart = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<List<Amendment>> byComponent =
      new Long2ObjectOpenHashMap<>();

  public Writes(Keelworks world) {
    this.world = world;
    int peers = world.scale().peers();
    world.peers().forEach(_ -> cycles.add(new ArrayList<>()));
    Dice dice = world.dice("writes");
    var audits = new Audits(world, Audits.Subjects.ZIPF, Long.MIN_VALUE);
    var bill = new LongArrayList();
    for (int walk = 0; walk < WALKS_PER_PEER * peers; walk++) {
      long part = audits.next().subject();
      for (int step = 1 + dice.below(Parts.kind(part), walk, 0); step > 0; step--) {
        world.graph().components(part, bill);
        part = bill.isEmpty() ? part : bill.getLong(dice.below(bill.size(), walk, step));
      }
      amend(part, dice);
    }
    for (int peer = 0; peer < peers; peer++) {
      List<Amendment> cycle = cycles.get(peer);
      if (cycle.size() < 2) {
        world.graph().parts(peer, 0, part -> amend(cycle.size() < 2 ? part : Parts.NONE, dice));
      }
    }
  }

  /** A peer's write number {@code k}, from 0. */
  public Write write(int peer, long k) {
    List<Amendment> cycle = cycles.get(peer);
    Amendment made = cycle.get((int) (k % cycle.size()));
    var write = new Write(new ArrayList<>(before(made)), new ArrayList<>(after(made)));
    if (k >= window(cycle)) {
      Amendment undone = cycle.get((int) ((k - window(cycle)) % cycle.size()));
      write.remove.addAll(after(undone));
      write.add.addAll(before(undone));
    }
    return write;
  }

  /** The one amendment, if any, that concerns a part's bill or certificate. */
  public @Nullable Amendment of(long part) {
    return byPart.get(part);
  }

  /** The amendments that put a part on some bill. */
  public List<Amendment> adding(long component) {
    return byComponent.getOrDefault(component, List.of());
  }

  /** Whether an amendment holds once its peer has taken this many writes. */
  public boolean inForce(Amendment amendment, long writes) {
    List<Amendment> cycle = cycles.get(amendment.peer);
    return writes > amendment.slot && (writes - 1 - amendment.slot) % cycle.size() < window(cycle);
  }

  private static int window(List<Amendment> cycle) {
    return Math.min(IN_FORCE, cycle.size() / 2);
  }

  private void amend(long part, Dice dice) {
    if (part == Parts.NONE || Parts.kind(part) > Parts.TOP_TIER || byPart.containsKey(part)) {
      return;
    }
    int maker = Parts.maker(part);
    long component = Parts.NONE;
    if (Parts.kind(part) > 0 && dice.below(2, part, -1) == 0) {
      int tier = Math.min(2, Parts.kind(part) - 1);
      int index = dice.below(world.graph().members().made(maker, tier), part, -2);
      component = Parts.of(maker, Parts.programme(part), tier, index);
      var bill = new LongArrayList();
      world.graph().components(part, bill);
      if (bill.contains(component)) {
        component = Parts.NONE;
      }
    }
    int peer = component == Parts.NONE ? world.certifier(maker) : maker;
    List<Amendment> cycle = cycles.get(peer);
    boolean possible = component != Parts.NONE || world.paperwork().standard(part) != null;
    if (possible && cycle.size() < MAX_AMENDMENTS) {
      var amendment = new Amendment(peer, cycle.size(), part, component);
      cycle.add(amendment);
      byPart.put(part, amendment);
      if (component != Parts.NONE) {
        byComponent.computeIfAbsent(component, (long _) -> new ArrayList<>()).add(amendment);
      }
    }
  }

  private List<Fact> before(Amendment amendment) {
    return amendment.component == Parts.NONE
        ? List.of(certificate(amendment, world.paperwork().expires(amendment.part)))
        : List.of();
  }

  private List<Fact> after(Amendment amendment) {
    if (amendment.component == Parts.NONE) {
      return List.of(certificate(amendment, world.paperwork().amendedExpiry(amendment.part)));
    }
    String assembly = Parts.name(amendment.part);
    String component = Parts.name(amendment.component);
    if (world.hasStandardRules()) {
      String maker = world.peers().get(amendment.peer);
      return List.of(new Fact(Relation.BOM, List.of(assembly, component, maker, 1)));
    }
    return List.of(
        world.practice(amendment.peer).routing()
            ? new Fact(Relation.ROUTING, List.of(assembly, component))
            : new Fact(
                Relation.BOM, List.of(assembly, component, world.peers().get(amendment.peer))));
  }

  private Fact certificate(Amendment amendment, int expires) {
    String name = Parts.name(amendment.part);
    String standard = String.valueOf(world.paperwork().standard(amendment.part));
    return amendment.peer == Parts.maker(amendment.part)
        ? new Fact(
            Relation.CERTIFICATE,
            List.of(name, standard, world.hasStandardRules() ? Paperwork.iso(expires) : expires))
        : new Fact(Relation.APPROVAL, List.of(name, expires));
  }
}
