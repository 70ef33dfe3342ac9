package org.peerlog.datalog.engine;

import static org.peerlog.datalog.value.Invariants.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.EndedQueries;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.SealedConsults;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.peer.disclosure.Guesses;
import org.peerlog.supply.sweep.SweepGuard;

/** One real engine over real stores, whose visits come from peer 0 on node 0, played by hand. */
final class SupplierNode {
  final List<Disclosures.Disclosure> disclosed = new ArrayList<>();
  final MemoryBudget memory = new MemoryBudget(1L << 30);

  /** Of the frames both ways. */
  long bytes;

  /** That the engine has taken. */
  long nanos;

  private final Engine engine;
  private final ArrayDeque<byte[]> sent = new ArrayDeque<>();
  private long queries;

  record Settings(EngineLimits limits, ExpansionCache cache, RecordTokens tokens) {}

  /**
   * @param stores by peer
   */
  SupplierNode(
      int node, Supplier<Directory> directory, IntFunction<Store> stores, Settings settings) {
    var context =
        new SiteContext(
            node,
            directory,
            (peer, pin) -> {
              Store store = stores.apply(peer.id());
              long version =
                  switch (pin) {
                    case Pin.AsOf(long named) -> named;
                    case Pin.Served(long served) -> served;
                    case Pin.Latest _, Pin.NotBefore _ -> store.lastVersion();
                  };
              return store.snapshot(version, store.lastVersion());
            },
            Planner::of,
            disclosed::add,
            SweepGuard.within(Guesses.UNLIMITED),
            settings.limits,
            memory,
            settings.cache,
            Hints.none(),
            settings.tokens);
    engine =
        new Engine(
            context,
            new FakeHost(() -> 0, new SplittableRandom(node)) {
              @Override
              public void send(int to, byte[] frame) {
                sent.add(frame);
              }

              @Override
              public boolean hasUnwrittenFrames() {
                return !sent.isEmpty();
              }
            });
  }

  /** A walk along {@code source} that asks each part for so many columns of a relation. */
  static byte[] shape(String second, int columns) {
    var out = new ByteWriter(64);
    new Goal("source", boundAnd(2), Evidence.NONE).writeTo(out);
    boundAnd(columns).writeTo(out.putString(second));
    // A plain call. Of the two columns of source, the second is the peer and the first the binding.
    return out.putByte(0).putVarint(2).putVarint(1).putVarint(0).toArray();
  }

  private static Adornment boundAnd(int wanted) {
    var columns = new byte[1 + wanted];
    columns[0] = Adornment.BOUND;
    for (int i = 0; i < wanted; i++) {
      columns[1 + i] = (byte) i;
    }
    return new Adornment(columns);
  }

  /** One query, which ends when it is closed. */
  final class Walk implements AutoCloseable {
    private final long query = ++queries;
    private final byte[] terms;
    private final byte[] shape;
    private final boolean isLong;
    private int visits;
    boolean keeps = true;

    /**
     * @param asOf by peer
     * @param avoided nodes, so that the route is to the other copy
     */
    Walk(byte[] shape, Date today, Map<Integer, Long> asOf, IntSet avoided, boolean isLong) {
      this.shape = shape;
      this.isLong = isLong;
      Int2ObjectMap<Pin> pins = new Int2ObjectOpenHashMap<>();
      asOf.forEach((peer, version) -> pins.put(peer.intValue(), new Pin.AsOf(version)));
      var route = new Route(0, 0, avoided, IntSet.of(), IntSet.of(), LongSet.of());
      terms = new Terms(query, route, "tester", 600_000, today, pins, false, false).encode();
    }

    /** The node's one reply, or its fault. */
    Message visit(byte[] calls, byte[] held) {
      send(calls, held);
      return reply();
    }

    void send(byte[] calls, byte[] held) {
      receive(
          new Visit(
              query,
              Terms.attemptId(query, terms),
              visits++,
              terms,
              CriticalPath.START,
              600_000,
              isLong,
              shape,
              List.of(),
              calls,
              List.of(),
              keeps,
              held,
              new long[0],
              SealedConsults.InVisit.NONE,
              /* lessons= */ null));
    }

    @Override
    public void close() {
      receive(new EndedQueries(new long[] {query}));
    }
  }

  /** One slice. Returns whether there is more to do. */
  boolean work() {
    long start = System.nanoTime();
    engine.work();
    nanos += System.nanoTime() - start;
    return engine.hasWork();
  }

  /** Returns how many there were. */
  int writeFrames() {
    int frames = sent.size();
    sent.clear();
    return frames;
  }

  Message reply() {
    while (work()) {}
    check(sent.size() == 1, "%s frames for one visit", sent.size());
    bytes += sent.element().length;
    return Codec.decode(sent.remove());
  }

  private void receive(Message message) {
    byte[] frame = new Codec().encode(message, /* mayCompress= */ true);
    bytes += frame.length;
    long start = System.nanoTime();
    engine.receive(0, frame);
    nanos += System.nanoTime() - start;
  }
}
