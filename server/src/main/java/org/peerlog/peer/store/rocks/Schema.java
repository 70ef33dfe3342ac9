package org.peerlog.peer.store.rocks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.memory.SharedMemory;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.store.entry.Programs;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * A program, and where the facts of each of its indexes are.
 *
 * <p>Invariant: an id is never given twice. An index that is dropped stops being written, and stays
 * readable for the versions that had it; if it comes back, it is built anew under another id.
 */
final class Schema {
  /** Its own lists, and its program's planners before they have any plan. */
  private static final int OVERHEAD_BYTES = 32 << 10;

  private static final AtomicInteger SERIALS = new AtomicInteger();

  private final int serial = SERIALS.incrementAndGet();
  private final long version;
  private final Program program;
  private final StoredIndex[] byOrdinal;
  private final List<StoredIndex> distinct;
  private final Map<String, List<StoredIndex>> byRelation;
  private final int nextId;
  private final SharedMemory memory;
  private final AtomicReferenceArray<@Nullable IndexSurvey> surveys;

  private Schema(long version, Program program, List<StoredIndex> indexes, int nextId) {
    this.version = version;
    this.program = program;
    this.byOrdinal = indexes.toArray(StoredIndex[]::new);
    this.distinct = indexes.stream().distinct().toList();
    this.byRelation = distinct.stream().collect(Collectors.groupingBy(StoredIndex::relation));
    this.nextId = nextId;
    this.surveys = new AtomicReferenceArray<>(byOrdinal.length);
    this.memory = new SharedMemory(OVERHEAD_BYTES, program, program::bytesNow);
  }

  /** By index. */
  AtomicReferenceArray<@Nullable IndexSurvey> surveys() {
    return surveys;
  }

  static Schema empty() {
    return new Schema(0, Program.EMPTY, List.of(), 1);
  }

  /**
   * The encoding of rules that every release refuses. It stands for versions that were skipped, and
   * in a transfer for rules that this release refuses, whose indexes it can't send.
   */
  static byte[] unreadable() {
    return new ByteWriter(8).putString(")").putVarint(0).toArray();
  }

  /** Indexes that both programs have keep their ids. */
  Schema followedBy(Program next, long nextVersion) {
    List<StoredIndex> known = new ArrayList<>(distinct);
    List<StoredIndex> indexes = new ArrayList<>();
    int id = nextId;
    for (Index index : next.indexes()) {
      StoredIndex fresh = stored(next, index, id);
      StoredIndex chosen = known.stream().filter(fresh::sameShape).findFirst().orElse(fresh);
      if (chosen.id() == id) {
        fresh.leadSlashes().startWithNone(0);
        known.add(fresh);
        id++;
      }
      indexes.add(chosen);
    }
    return new Schema(nextVersion, next, indexes, id);
  }

  static Schema decode(long version, byte[] bytes) {
    var in = new ByteReader(bytes);
    String source = in.getString(SizeLimits.SOURCE_BYTES);
    int nextId = in.getInt();
    Program program = Programs.parse(source);
    List<StoredIndex> indexes = new ArrayList<>();
    for (Index index : program.indexes()) {
      int id = in.getInt();
      indexes.add(
          indexes.stream()
              .filter(other -> other.id() == id)
              .findFirst()
              .orElseGet(() -> stored(program, index, id)));
    }
    return new Schema(version, program, indexes, nextId);
  }

  /** Null if this release refuses its rules. */
  static @Nullable Schema decodeIfReadable(long version, byte[] bytes) {
    try {
      return decode(version, bytes);
    } catch (InvalidException _) {
      return null;
    }
  }

  /**
   * Whether {@link #followedBy} could have led from that schema to this, in any number of steps.
   */
  boolean mayFollow(Schema earlier) {
    Map<Integer, StoredIndex> kept = new HashMap<>();
    earlier.distinct.forEach(index -> kept.put(index.id(), index));
    for (int i = 0; i < byOrdinal.length; i++) {
      StoredIndex index = byOrdinal[i];
      StoredIndex before = index.id() < earlier.nextId ? kept.get(index.id()) : index;
      if (index.id() >= nextId
          || before == null
          || !before.sameShape(stored(program, program.indexes().get(i), index.id()))) {
        return false;
      }
    }
    return nextId >= earlier.nextId;
  }

  byte[] encode() {
    var out = new ByteWriter(256).putString(program.source());
    out.putVarint(nextId);
    for (StoredIndex index : byOrdinal) {
      out.putVarint(index.id());
    }
    return out.toArray();
  }

  private static StoredIndex stored(Program program, Index index, int id) {
    var declaration = requireNonNull(FactRows.declaration(program, index.relation()));
    return new StoredIndex(id, index.relation(), index.columns(), FactRows.types(declaration));
  }

  /** No other schema in this process has it, and no two open databases share a schema. */
  int serial() {
    return serial;
  }

  /** The version that installed it. */
  long version() {
    return version;
  }

  Program program() {
    return program;
  }

  /** To be abandoned once this is not its store's newest schema. */
  SharedMemory memory() {
    return memory;
  }

  /** No id from this one on has been given. */
  int nextId() {
    return nextId;
  }

  StoredIndex index(int ordinal) {
    return byOrdinal[ordinal];
  }

  List<StoredIndex> indexes() {
    return distinct;
  }

  /** Empty unless the relation is stored. */
  List<StoredIndex> indexes(String relation) {
    return byRelation.getOrDefault(relation, List.of());
  }
}
