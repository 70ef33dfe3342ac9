package org.peerlog.server.http.query;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * The shapes that were last asked under one program, each parsed, checked and planned once. They go
 * when the program does. Safe for many threads.
 *
 * <p>Invariant: they take at most {@link Program#SHAPE_BYTES}, and the program's planner holds the
 * plans of exactly those that are kept.
 */
final class KeptShapes {
  /** A short query is planned by the engine, when it is first run. This bounds its plans. */
  private static final long PLAN_BYTES_PER_CHARACTER = 256;

  /** No peer can have this name. */
  private static final Text ANY_OTHER = Value.of("");

  private final Program program;
  private final LinkedHashMap<Key, Kept> byLastUse = new LinkedHashMap<>(8, 0.75f, true);
  private long bytes;

  /** The peers that some export names. */
  private final Set<Text> named = new HashSet<>();

  /**
   * What a query may read depends on who asks it, and where.
   *
   * @param peer {@link #ANY_OTHER} for each that no export names
   */
  record Key(QueryShape shape, Text peer, boolean isOwner) {}

  private record Kept(Query query, long bytes) {}

  private KeptShapes(Program program) {
    this.program = program;
    for (Relation relation : program.relations()) {
      if (relation.export() instanceof Export.To(var peers)) {
        named.addAll(peers);
      }
    }
  }

  /** The program must be its peer's newest. */
  static KeptShapes of(Program program) {
    return program.attachment(KeptShapes.class, KeptShapes::new);
  }

  /** Peers on one node that have the same rules share their program, and so mostly their shapes. */
  Key keyOf(QueryShape shape, Text peer, boolean isOwner) {
    return new Key(shape, named.contains(peer) ? peer : ANY_OTHER, isOwner);
  }

  synchronized @Nullable Query find(Key key) {
    return byLastUse.get(key) instanceof Kept kept ? kept.query : null;
  }

  /**
   * Null if the shape is too large to keep.
   *
   * @throws org.peerlog.datalog.language.error.InvalidException if it is not a sound query
   */
  @Nullable Query findOrMake(Key key) {
    if (find(key) instanceof Query known) {
      return known;
    }
    var size = new AtomicLong(key.shape.bytes());
    Fuel.Payer weigher = (_, more) -> size.addAndGet(more);
    Query query = Fuel.observedBy(weigher, () -> key.shape.parse(program, key.isOwner));
    Planner planner = Planner.of(program);
    Predicate<String> mayRead = Planner.readableAt(key.peer, program, program, key.isOwner);
    int length = key.shape.text().length();
    boolean isShort = !key.shape.isForm();
    size.addAndGet(isShort ? PLAN_BYTES_PER_CHARACTER * length : 0);
    var _ =
        Fuel.observedBy(
            weigher,
            () -> {
              planner.share(query, isShort ? null : Evidence.NONE, mayRead);
              return planner;
            });
    return keep(key, new Kept(query, size.get()), planner);
  }

  private synchronized @Nullable Query keep(Key key, Kept made, Planner planner) {
    if (made.bytes > Program.SHAPE_BYTES / 2 || byLastUse.containsKey(key)) {
      planner.forget(made.query);
      return find(key);
    }
    long before = bytes;
    byLastUse.put(key, made);
    bytes += made.bytes;
    while (bytes > Program.SHAPE_BYTES) {
      Kept oldest = byLastUse.pollFirstEntry().getValue();
      planner.forget(oldest.query);
      bytes -= oldest.bytes;
    }
    program.countAttached(bytes - before);
    return made.query;
  }
}
