package org.peerlog.store.rocks.cached;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.StoreFailedException;
import org.peerlog.store.cache.table.HashedTable;
import org.peerlog.store.cache.table.TableBuilder;
import org.peerlog.store.rocks.database.Database;
import org.peerlog.store.rocks.database.MetadataKeys;
import org.peerlog.store.rocks.facts.Events;
import org.peerlog.store.rocks.facts.Holdings;
import org.peerlog.store.rocks.facts.StoredIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One database's {@link HashIndex}s. It builds them in the background, one at a time, as the {@link
 * IndexPolicy} calls for, and tells them of writes.
 *
 * <p>Invariant: a pack that is offered has been told of every version that is shown. So a reader
 * may go on using a pack that was offered after its version was shown, even once that is dropped.
 */
public final class HashIndexBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(HashIndexBuilder.class);

  /** A pack can note a written key for this many bytes: about one key in twenty. */
  private static final int BYTES_PER_WRITTEN_KEY = 512;

  private final Database database;
  private final NodeCaches node;
  private final Path folder;
  private final IndexPolicy demand = new IndexPolicy();

  /** Whether the background has a task of ours. */
  private final AtomicBoolean busy = new AtomicBoolean();

  /** By index id. */
  private volatile @Nullable HashIndex[] offered = {};

  /** The one being built, which stops if this changes. */
  private volatile HashIndex.@Nullable Plan building;

  /** Those of the newest rules, by id. */
  private volatile Map<Integer, StoredIndex> indexes = Map.of();

  private final List<HashIndex> packs = new ArrayList<>();
  private long lastVersion;

  HashIndexBuilder(Database database, NodeCaches node, Path folder) {
    this.database = database;
    this.node = node;
    this.folder = folder;
  }

  /** By index id, but perhaps shorter. It never changes. */
  public @Nullable HashIndex[] offered() {
    return offered;
  }

  /** A lookup had to read the database. */
  void missed(StoredIndex index) {
    if (demand.missed(index.id())) {
      consider();
    }
  }

  private void consider() {
    if (busy.compareAndSet(false, true)) {
      node.inBackground(0, () -> step(this::choose));
    }
  }

  /** Runs a step, which says whether it has left another to follow. */
  private void step(BooleanSupplier step) {
    boolean more = false;
    try {
      more = step.getAsBoolean();
    } catch (StoreFailedException _) {
      // It was closed or replaced meanwhile; or it stopped, and its listener has been told.
    } finally {
      if (!more) {
        busy.set(false);
      }
    }
  }

  private boolean choose() {
    demand.keepOnly(indexes.keySet());
    Map<Integer, Long> chosen =
        demand.choose(
            plans(),
            id -> database.bytesBetween(MetadataKeys.space(id), MetadataKeys.space(id + 1)));
    if (chosen.isEmpty()) {
      return false;
    }
    long bytes = chosen.values().stream().mapToLong(Long::longValue).sum();
    node.inBackground(
        bytes,
        () ->
            step(
                () -> {
                  build(begin(chosen.keySet(), bytes));
                  demand.tried(chosen);
                  return choose();
                }));
    return true;
  }

  private synchronized List<HashIndex.Plan> plans() {
    return packs.stream().map(HashIndex::plan).toList();
  }

  private synchronized HashIndex.Plan begin(Set<Integer> ids, long bytes) {
    var written = new WrittenKeys(bytes / BYTES_PER_WRITTEN_KEY);
    var plan = new HashIndex.Plan(Set.copyOf(ids), bytes, lastVersion, written);
    building = plan;
    return plan;
  }

  private void build(HashIndex.Plan plan) {
    long start = System.nanoTime();
    try (var builder = new TableBuilder(plan.storedBytes(), node.room(), folder)) {
      for (int id : plan.indexes()) {
        // One that is gone is not read at the pack's version, or else the plan is called off.
        if (indexes.get(id) instanceof StoredIndex index) {
          Holdings.walk(
              database,
              index,
              plan.version(),
              (lead, holding) -> {
                checkWanted(plan);
                HashIndex.add(builder, index, lead, holding);
              });
        }
      }
      HashedTable table = builder.build(() -> checkWanted(plan));
      LOG.atLevel(table.fileBytes() > 0 ? Level.INFO : Level.DEBUG)
          .log(
              "packed {} indexes in {} ms: {} KiB on the heap, and {} KiB in {}",
              plan.indexes().size(),
              (System.nanoTime() - start) / 1_000_000,
              table.heapBytes() >> 10,
              table.fileBytes() >> 10,
              folder);
      install(new HashIndex(plan, table, this::failed));
    } catch (CancellationException _) {
      // Writes overtook it, or the rules changed.
    } catch (IOException e) {
      LOG.warn(
          "lookups will be slower, since facts can't be packed in {}: {}", folder, e.toString());
    } finally {
      building = null;
    }
  }

  @SuppressWarnings("ReferenceEquality") // It is this very plan that counts.
  private boolean isWanted(HashIndex.Plan plan) {
    return building == plan;
  }

  private void checkWanted(HashIndex.Plan plan) {
    if (!isWanted(plan)) {
      throw new CancellationException();
    }
  }

  private synchronized void install(HashIndex pack) {
    if (isWanted(pack.plan())) {
      building = null;
      drop(old -> !Collections.disjoint(old.plan().indexes(), pack.plan().indexes()));
      packs.add(pack);
      offer();
    } else {
      pack.table().close();
    }
  }

  private synchronized void failed(HashIndex pack, IOException cause) {
    if (drop(pack::equals)) {
      LOG.warn("packed facts can't be read, so the database is read instead: {}", cause.toString());
    }
  }

  /** See {@link ReadCache#written}. */
  synchronized void written(Map<StoredIndex, List<byte[]>> slots, long version) {
    lastVersion = version;
    if (building instanceof HashIndex.Plan plan && !note(plan, slots)) {
      building = null;
    }
    drop(pack -> !note(pack.plan(), slots));
  }

  /** False if the plan must be given up. */
  private static boolean note(HashIndex.Plan plan, Map<StoredIndex, List<byte[]>> slots) {
    for (var each : slots.entrySet()) {
      if (plan.indexes().contains(each.getKey().id())) {
        for (byte[] event : each.getValue()) {
          plan.written(each.getKey(), Events.lead(event));
          if (plan.written().isUseless()) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** See {@link ReadCache#ruled}. */
  synchronized void ruled(List<StoredIndex> newest, long version) {
    lastVersion = version;
    Map<Integer, StoredIndex> byId = new HashMap<>();
    newest.forEach(index -> byId.put(index.id(), index));
    if (!byId.keySet().containsAll(indexes.keySet())) {
      building = null;
    }
    indexes = byId;
    drop(pack -> Collections.disjoint(pack.plan().indexes(), byId.keySet()));
  }

  /** The database must have been closed. */
  synchronized void close() {
    building = null;
    indexes = Map.of();
    drop(_ -> true);
  }

  private boolean drop(Predicate<HashIndex> unwanted) {
    List<HashIndex> dropped = packs.stream().filter(unwanted).toList();
    if (!dropped.isEmpty()) {
      packs.removeAll(dropped);
      offer();
      dropped.forEach(pack -> pack.table().close());
    }
    return !dropped.isEmpty();
  }

  private void offer() {
    int highest = 0;
    for (HashIndex pack : packs) {
      highest = Math.max(highest, Collections.max(pack.plan().indexes()));
    }
    @Nullable HashIndex[] byIndex = new HashIndex[highest + 1];
    packs.forEach(pack -> pack.plan().indexes().forEach(id -> byIndex[id] = pack));
    offered = byIndex;
  }
}
