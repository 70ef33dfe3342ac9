package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;
import static org.peerlog.datalog.value.Invariants.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.wire.Confirmations;
import org.peerlog.datalog.engine.wire.HeldRecords;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.RecordToken;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.keelworks.Relation;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.peer.store.rocks.RocksStores;

/**
 * What a first night and later ones cost one supplier: a real engine, store and frames, and no
 * network. Each night four customers ask for all its parts, one after another, in a random order.
 * Between nights the day moves on, and a thousandth of its certificates and lines go. The tokens
 * that the customers end with are checked against calls. See journal/kept-tables.md.
 *
 * <p>Arguments: an empty folder, the peer, and the number of rounds. It takes the properties of
 * {@link EngineBenchmark}, and needs {@code -Drules=STANDARD}.
 */
public final class ConfirmationBenchmark {
  private static final byte[] SHAPE = SupplierNode.shape("form__recall", 7);
  private static final int CUSTOMERS = 4;

  private final Directory directory = apart(EngineBenchmark.directoryOf(400));
  private final Random random = new Random(1);
  private final int peer;
  private final Store store;
  private final List<Row> parts = new ArrayList<>();
  private final Map<String, List<Value[]>> changing;
  private Date today = Dates.TODAY;
  private RecordTokens tokens = new RecordTokens(0, Set.of());
  private SupplierNode node;

  private ConfirmationBenchmark(Store store, int peer) {
    this.peer = peer;
    this.store = store;
    for (int i = 0; i < EngineBenchmark.WORLD.scale().loadedProgrammes(); i++) {
      EngineBenchmark.WORLD.graph().parts(peer, i, p -> parts.add(Row.of(Value.of(Parts.name(p)))));
    }
    Collections.shuffle(parts, random);
    changing =
        Map.of(
            "bom", EngineBenchmark.facts(peer, Relation.BOM),
            "certificate", EngineBenchmark.facts(peer, Relation.CERTIFICATE));
    node = restarted();
  }

  public static void main(String[] arguments) {
    try (var stores = new RocksStores(new StoreSettings(1L << 30, true, Duration.ofDays(30), 1))) {
      int peer = Integer.parseInt(arguments[1]);
      // Opened again, its change feed has forgotten the load, as it does a large one.
      EngineBenchmark.loaded(stores.open(Path.of(arguments[0])), peer).close();
      try (Store store = stores.open(Path.of(arguments[0]))) {
        var benchmark = new ConfirmationBenchmark(store, peer);
        for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
          benchmark.round();
        }
      }
    }
  }

  /** Replies to another host are compressed. */
  private static Directory apart(Directory together) {
    var nodes =
        together.nodes().stream().map(n -> new NodeAddress(n.id(), "n", "h" + n.id(), 0, ""));
    return new Directory(1, nodes.toList(), together.peers());
  }

  private void round() {
    node = restarted();
    night("a first night, nothing kept", new RecordToken[parts.size()], false, true);
    node = restarted();
    var kept = new RecordToken[parts.size()];
    night("a first night", kept, true, true);
    for (int later = 0; later < 2; later++) {
      passDay();
      night("a later night", kept, true, false);
    }
    passDay();
    node = restarted();
    night("after a restart", kept, true, false);
    passDay();
    night("a later night", kept, true, false);
    var called = new RecordToken[parts.size()];
    node = restarted();
    walk(called, true, true);
    check(List.of(kept).equals(List.of(called)), "a stale record was confirmed");
  }

  private SupplierNode restarted() {
    tokens = new RecordTokens(Long.getLong("tokens", 256 << 20), Set.of());
    var cache = new ExpansionCache(Long.getLong("cache", 400 << 20), random.nextLong());
    var settings = new SupplierNode.Settings(EngineLimits.usual(0), cache, tokens);
    return new SupplierNode(peer, () -> directory, _ -> store, settings);
  }

  private void passDay() {
    today = requireNonNull(Date.ofEpochDay(today.epochDay() + 1L));
    changing.forEach(
        (relation, facts) -> {
          var gone = random.ints(facts.size() / 1000, 0, facts.size()).mapToObj(facts::get);
          write(Map.of(relation, gone.toList()), Map.of());
        });
  }

  private void write(Map<String, List<Value[]>> remove, Map<String, List<Value[]>> add) {
    store.append(List.of(store.prepare(new Write.Facts(remove, add, OptionalLong.empty()), 1)));
  }

  private void night(String name, RecordToken[] kept, boolean keeps, boolean isFirst) {
    RecordToken[] before = kept.clone();
    node.bytes = 0;
    node.nanos = 0;
    long misses = tokens.misses.sum();
    long changed = tokens.changed.sum();
    double firstNanos = 0;
    for (int customer = 0; customer < CUSTOMERS; customer++) {
      Value[] unasked = {Value.of("unasked " + store.lastVersion())};
      write(Map.of(), Map.of("part", List.<Value[]>of(unasked))); // Each reads another version.
      System.arraycopy(before, 0, kept, 0, kept.length);
      walk(kept, keeps, isFirst);
      firstNanos = customer == 0 ? node.nanos : firstNanos;
    }
    double asked = (double) CUSTOMERS * parts.size();
    System.out.printf(
        "%s: %d parts; %.2f us each, %.2f for the first customer; %.1f bytes; %.2f%% changed,"
            + " %.2f%% missed the table of %d MiB%n",
        name,
        parts.size(),
        node.nanos / asked / 1000,
        firstNanos / parts.size() / 1000,
        node.bytes / asked,
        100 * (tokens.changed.sum() - changed) / asked,
        100 * (tokens.misses.sum() - misses) / asked,
        tokens.bytes() >> 20);
  }

  private void walk(RecordToken[] kept, boolean keeps, boolean isFirst) {
    try (var walk = node.new Walk(SHAPE, today, Map.of(), IntSet.of(), /* isLong= */ true)) {
      walk.keeps = keeps;
      IntList due =
          isFirst ? IntArrayList.toList(IntStream.range(0, kept.length)) : confirm(walk, kept);
      for (int done = 0, credit = Visit.FIRST_CREDIT; done < due.size(); ) {
        var calls = new ByteWriter(1024);
        for (int part : due.subList(done, Math.min(due.size(), done + credit))) {
          WalkEntry.write(calls, WalkEntry.CALL | WalkEntry.OFFER, peer, parts.get(part));
        }
        var reply = (VisitReply) walk.visit(calls.toArray(), Visit.NONE_HELD);
        for (var entry = new RecordEntry(reply.records(), 1); entry.next(); done++) {
          kept[due.getInt(done)] = RecordToken.of(parts.get(due.getInt(done)), entry.record());
        }
        credit = reply.credit();
      }
    }
  }

  /** Returns those that are to be called. */
  private IntList confirm(SupplierNode.Walk walk, RecordToken[] kept) {
    IntList others = new IntArrayList();
    for (int done = 0, credit = HeldRecords.FIRST_CREDIT; done < kept.length; ) {
      var held = new HeldRecords();
      for (int i = done; i < Math.min(kept.length, done + credit) && !held.isFull(); i++) {
        held.add(peer, parts.get(i), kept[i]);
      }
      Confirmations reply =
          requireNonNull(((VisitReply) walk.visit(new byte[0], held.encode())).confirmations());
      BitSet same = held.confirmedBy(reply);
      for (int i = same.nextClearBit(0); i < reply.examined(); i = same.nextClearBit(i + 1)) {
        others.add(done + i);
      }
      done += reply.examined();
      credit = reply.credit();
    }
    return others;
  }
}
