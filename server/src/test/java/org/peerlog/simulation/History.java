package org.peerlog.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Generations;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.copy.ReaderPair;
import org.peerlog.simulation.oracle.PeerState;
import org.peerlog.simulation.workload.Workload.Fact;

/** Every version of one peer, in memory: what both of its copies hold. */
final class History {
  /**
   * @param rulesSince the version that installed the program
   * @param written the key hashes of the lookups whose facts differ from the version before
   */
  private record Version(
      Program program,
      List<Fact> facts,
      Map<String, List<List<Value>>> rows,
      int rulesSince,
      Set<Integer> written) {}

  private final List<Version> versions = new ArrayList<>();

  /** Far enough from any other history's that adding version numbers never makes two equal. */
  private final long firstGeneration = Generations.of(this) << 32;

  private final LongSupplier clockMillis;
  private long writtenAtMillis;

  final ReaderPair readers;

  /** In place of the {@link #readers}, if the peer has a second replica. */
  @Nullable ThreeCopies three;

  /** By query, the latest version when a copy first received it. */
  final Map<Long, Long> firstReceipts = new HashMap<>();

  Runnable onFirstReceipt = () -> {};

  History(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    readers = new ReaderPair(clockMillis);
    versions.add(new Version(Program.EMPTY, List.of(), Map.of(), 0, Set.of()));
  }

  void write(Program program, List<Fact> facts) {
    if (three == null) {
      readers.beforeWrite(latest());
    } else {
      three.write();
    }
    writtenAtMillis = clockMillis.getAsLong();
    List<Fact> distinct = facts.stream().distinct().toList();
    Map<String, List<List<Value>>> rows = new LinkedHashMap<>();
    distinct.forEach(f -> rows.computeIfAbsent(f.relation(), _ -> new ArrayList<>()).add(f.row()));
    Version last = versions.getLast();
    int rulesSince = program.equals(last.program()) ? last.rulesSince() : versions.size();
    Set<Integer> written = new HashSet<>();
    addKeysOfMissing(program, distinct, new HashSet<>(last.facts()), written);
    addKeysOfMissing(program, last.facts(), new HashSet<>(distinct), written);
    versions.add(new Version(program, distinct, rows, rulesSince, written));
  }

  private static void addKeysOfMissing(
      Program program, List<Fact> facts, Set<Fact> others, Set<Integer> keyHashes) {
    for (Fact fact : facts) {
      for (Index index : others.contains(fact) ? List.<Index>of() : program.indexes()) {
        if (index.relation().equals(fact.relation())
            && index.columns().size() == fact.row().size()) {
          keyHashes.add(Snapshot.keyHash(index, Value.NONE));
          keyHashes.add(Snapshot.keyHash(index, PagedSnapshot.inOrder(index, fact.row())));
        }
      }
    }
  }

  boolean wasWrittenSince(long millis) {
    return writtenAtMillis >= millis;
  }

  long latest() {
    return versions.size() - 1L;
  }

  Program program() {
    return versions.getLast().program();
  }

  List<Fact> facts() {
    return versions.getLast().facts();
  }

  List<Fact> facts(long version) {
    return versions.get((int) version).facts();
  }

  PeerState at(long version) {
    return at(version, latest());
  }

  /** For a query that was asked when the newest version was {@code since}. */
  PeerState at(long version, long since) {
    Version wanted = versions.get((int) version);
    return new PeerState(
        wanted.program(),
        versions.stream().skip(since).map(Version::program).toList(),
        wanted.rows());
  }

  /**
   * @param readable whether the copy is still serving, asked before each page
   */
  Snapshot snapshot(long version, int pageRows, BooleanSupplier readable) {
    long generation =
        firstGeneration
            + (versions.get((int) version).rulesSince() << 16)
            + versions.getLast().rulesSince();
    return new PagedSnapshot(versions, generation, version, at(version), pageRows, readable);
  }

  private record PagedSnapshot(
      List<Version> versions,
      long generation,
      long version,
      PeerState state,
      int pageRows,
      BooleanSupplier readable)
      implements Snapshot {
    @Override
    public long epoch() {
      return 1;
    }

    @Override
    public boolean isUnchanged(int keyHash, long otherVersion) {
      return versions
          .subList(
              (int) Math.min(version, otherVersion) + 1, (int) Math.max(version, otherVersion) + 1)
          .stream()
          .noneMatch(between -> between.written().contains(keyHash));
    }

    @Override
    public boolean areGroupsUnchanged(long groups, long otherVersion) {
      return versions
          .subList(
              (int) Math.min(version, otherVersion) + 1, (int) Math.max(version, otherVersion) + 1)
          .stream()
          .flatMap(between -> between.written().stream())
          .noneMatch(keyHash -> (groups & 1L << KeyHashes.groupOf(keyHash)) != 0);
    }

    /** Like a store, it knows only of small writes. */
    @Override
    public @Nullable List<Value> leadsWrittenSince(Index index, long earlier) {
      Set<Fact> before = new HashSet<>(versions.get((int) earlier).facts());
      List<Value> leads =
          versions.get((int) version).facts().stream()
              .filter(fact -> fact.relation().equals(index.relation()) && !before.contains(fact))
              .map(fact -> fact.row().getFirst())
              .toList();
      return leads.size() <= 3 ? leads : null;
    }

    @Override
    public Program program() {
      return state.program();
    }

    @Override
    public Program currentProgram() {
      return state.current().getLast();
    }

    @Override
    public Page read(Index index, Value[] key) {
      return page(matching(index, key));
    }

    private List<List<Value>> matching(Index index, Value[] key) {
      if (!program().indexes().get(index.ordinal()).equals(index)) {
        throw new AssertionError(index + " is not an index of version " + version);
      }
      return state.facts().getOrDefault(index.relation(), List.of()).stream()
          .filter(
              row ->
                  IntStream.range(0, key.length)
                      .allMatch(i -> key[i].equals(row.get(index.columns().get(i)))))
          .sorted((a, b) -> Arrays.compare(inOrder(index, a), inOrder(index, b)))
          .toList();
    }

    /** Leaves out all that it may, and keeps the last fact where a store would keep the first. */
    @Override
    public Page readDistinct(Index index, Value[] key) {
      Map<Value, List<Value>> chosen = new LinkedHashMap<>();
      matching(index, key)
          .forEach(row -> chosen.put(row.get(index.columns().get(key.length)), row));
      return page(List.copyOf(chosen.values()));
    }

    private static Value[] inOrder(Index index, List<Value> row) {
      return index.columns().stream().map(row::get).toArray(Value[]::new);
    }

    /** A full page always promises another, so that empty last pages are met too. */
    private Page page(List<List<Value>> rows) {
      if (!readable.getAsBoolean()) {
        throw new UnreadableException("the copy has stopped serving", null);
      }
      int count = Math.min(pageRows, rows.size());
      return new Page(
          rows.subList(0, count).stream().flatMap(List::stream).toArray(Value[]::new),
          count,
          count < pageRows ? null : () -> page(rows.subList(count, rows.size())));
    }
  }
}
