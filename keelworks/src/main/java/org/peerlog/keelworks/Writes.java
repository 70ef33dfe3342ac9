package org.peerlog.keelworks;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.keelworks.graph.Dice;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.SupplyGraph;

/**
 * What members write while auditors ask. A peer's k-th write is a pure function of k, so the number
 * of writes that each peer has taken, which a verdict's versions give, determines every answer.
 *
 * <p>Each peer has a cycle of amendments to parts that audits reach, found by walking down from
 * subjects as audits draw them. A write makes the next amendment and undoes the one made eight
 * writes before, so the data keeps changing without drifting from its shape. In the variant with
 * many loops, some amendments break a loop that audits reach, and undoing one mends it. Immutable.
 *
 * <p>A peer may also take {@link Syncs}, each of which counts as {@link #SYNC} writes.
 */
public final class Writes {
  public static final int SYNC = 1 << 24;

  private static final int IN_FORCE = 8;
  private static final int MAX_AMENDMENTS = 512;
  private static final int WALKS_PER_PEER = 256;
  private static final int MAX_BREAKS = 32;
  private static final int SEARCHES_PER_PEER = 4;

  /** What an amendment does to its part. */
  public enum Change {
    /** Makes its certificate expire, or renews it. */
    CERTIFICATE,
    ADD_COMPONENT,
    /** Takes the next part of a loop off its bill. */
    REMOVE_COMPONENT
  }

  /** A stored fact; its values are strings and integers. */
  public record Fact(Relation relation, List<Object> values) {}

  /** One atomic write. */
  public record Write(List<Fact> remove, List<Fact> add) {}

  /**
   * One change, at position {@code slot} in the cycle of {@code peer}.
   *
   * @param component the part that it adds to the bill of {@code part} or removes from it; or
   *     {@link Parts#NONE}
   */
  public record Amendment(int peer, int slot, Change change, long part, long component) {}

  private final Keelworks world;
  private final Syncs syncs;
  private final List<List<Amendment>> cycles = new ArrayList<>();
  private final Long2ObjectOpenHashMap<Amendment> byPart = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<List<Amendment>> byComponent =
      new Long2ObjectOpenHashMap<>();

  public Writes(Keelworks world) {
    this.world = world;
    syncs = new Syncs(world);
    int peers = world.scale().peers();
    world.peers().forEach(_ -> cycles.add(new ArrayList<>()));
    Dice dice = world.dice("writes");
    if (world.scale().manyLoops()) {
      breakLoops();
    }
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
      if (world.scale().manyLoops()) {
        shuffle(cycle, dice);
      }
    }
    for (List<Amendment> cycle : cycles) {
      for (Amendment amendment : cycle) {
        byPart.put(amendment.part, amendment);
        if (amendment.change == Change.ADD_COMPONENT) {
          byComponent
              .computeIfAbsent(amendment.component, (long _) -> new ArrayList<>())
              .add(amendment);
        }
      }
    }
  }

  /** A peer's next write, once it has taken so many. */
  public Write write(int peer, long taken) {
    long k = taken % SYNC;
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

  /** A peer's sync of that number, from 1. */
  public Write sync(int peer, int number) {
    if (number < 1 || number > Syncs.MOST) {
      throw new IllegalArgumentException("there are only syncs 1 to " + Syncs.MOST);
    }
    var write = new Write(new ArrayList<>(), new ArrayList<>());
    LongConsumer amend =
        part -> {
          if (of(part) instanceof Amendment made && made.peer == peer && made.slot == -number) {
            write.remove.addAll(before(made));
            write.add.addAll(after(made));
          }
        };
    for (int maker = 0; maker < cycles.size(); maker++) {
      if (maker == peer || world.certifier(maker) == peer) {
        for (int programme = 0; programme < world.scale().programmes(); programme++) {
          world.graph().parts(maker, programme, amend);
        }
      }
    }
    return write;
  }

  /** The one amendment, if any, that concerns a part's bill or certificate. */
  public @Nullable Amendment of(long part) {
    return byPart.get(part) instanceof Amendment cycled ? cycled : syncs.of(part);
  }

  /** The amendments that put a part on some bill. */
  public List<Amendment> adding(long component) {
    var all = new ArrayList<>(byComponent.getOrDefault(component, List.of()));
    syncs.forEachAdder(
        component,
        part -> {
          if (of(part) instanceof Amendment made
              && made.slot < 0
              && made.change == Change.ADD_COMPONENT) {
            all.add(made);
          }
        });
    return all;
  }

  /** Whether an amendment holds once its peer has taken this many writes. */
  public boolean inForce(Amendment amendment, long taken) {
    if (amendment.slot < 0) {
      return taken / SYNC >= -amendment.slot;
    }
    long writes = taken % SYNC;
    List<Amendment> cycle = cycles.get(amendment.peer);
    return writes > amendment.slot && (writes - 1 - amendment.slot) % cycle.size() < window(cycle);
  }

  private static int window(List<Amendment> cycle) {
    return Math.min(IN_FORCE, cycle.size() / 2);
  }

  /** Searches audits for the loops that they reach, so popular loops are the first to be found. */
  private void breakLoops() {
    var audits = new Audits(world, Audits.Subjects.ZIPF, Long.MIN_VALUE + 1);
    var seen = new LongOpenHashSet();
    var open = new LongArrayList();
    var bill = new LongArrayList();
    for (int search = 0; search < SEARCHES_PER_PEER * cycles.size(); search++) {
      open.add(audits.next().subject());
      while (!open.isEmpty()) {
        long part = open.popLong();
        if (Parts.kind(part) < SupplyGraph.LOOP_ENTRY_TIER || !seen.add(part)) {
          continue;
        }
        long next = world.graph().breakableLink(part);
        if (next != Parts.NONE && cycles.get(Parts.maker(part)).size() < MAX_BREAKS) {
          append(Parts.maker(part), Change.REMOVE_COMPONENT, part, next);
        }
        world.graph().components(part, bill);
        open.addAll(bill);
      }
    }
  }

  /** Spreads the breaks over the cycle, so that a run sees as many in any of its minutes. */
  private static void shuffle(List<Amendment> cycle, Dice dice) {
    cycle.sort(Comparator.comparingLong(each -> dice.bits(each.part, -3)));
    for (int slot = 0; slot < cycle.size(); slot++) {
      Amendment each = cycle.get(slot);
      cycle.set(slot, new Amendment(each.peer, slot, each.change, each.part, each.component));
    }
  }

  private void amend(long part, Dice dice) {
    if (part == Parts.NONE || Parts.kind(part) > Parts.TOP_TIER || byPart.containsKey(part)) {
      return;
    }
    int maker = Parts.maker(part);
    long component = Parts.NONE;
    if (Parts.kind(part) > 0 && dice.below(2, part, -1) == 0) {
      int tier = Syncs.addedTier(Parts.kind(part));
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
      append(
          peer,
          component == Parts.NONE ? Change.CERTIFICATE : Change.ADD_COMPONENT,
          part,
          component);
    }
  }

  private void append(int peer, Change change, long part, long component) {
    var amendment = new Amendment(peer, cycles.get(peer).size(), change, part, component);
    cycles.get(peer).add(amendment);
    byPart.put(part, amendment);
  }

  private List<Fact> before(Amendment amendment) {
    return switch (amendment.change) {
      case CERTIFICATE ->
          List.of(certificate(amendment, world.paperwork().expires(amendment.part)));
      case ADD_COMPONENT -> List.of();
      case REMOVE_COMPONENT -> List.of(billLine(amendment));
    };
  }

  private List<Fact> after(Amendment amendment) {
    return switch (amendment.change) {
      case CERTIFICATE ->
          List.of(certificate(amendment, world.paperwork().amendedExpiry(amendment.part)));
      case ADD_COMPONENT -> List.of(billLine(amendment));
      case REMOVE_COMPONENT -> List.of();
    };
  }

  private Fact billLine(Amendment amendment) {
    String assembly = Parts.name(amendment.part);
    String component = Parts.name(amendment.component);
    int maker = Parts.maker(amendment.component);
    String supplier = world.peers().get(maker);
    if (world.practice(amendment.peer).routing() && maker == amendment.peer) {
      return new Fact(Relation.ROUTING, List.of(assembly, component));
    }
    return world.hasStandardRules()
        ? new Fact(Relation.BOM, List.of(assembly, component, supplier, 1))
        : new Fact(Relation.BOM, List.of(assembly, component, supplier));
  }

  private Fact certificate(Amendment amendment, int expires) {
    String name = Parts.name(amendment.part);
    String standard = String.valueOf(world.paperwork().standard(amendment.part));
    Object day = world.hasStandardRules() ? Paperwork.iso(expires) : expires;
    return amendment.peer == Parts.maker(amendment.part)
        ? new Fact(Relation.CERTIFICATE, List.of(name, standard, day))
        : new Fact(Relation.APPROVAL, List.of(name, day));
  }
}
