package org.peerlog.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Index;
import org.peerlog.simulation.oracle.PeerState;
import org.peerlog.simulation.workload.Workload.Fact;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.store.UnreadableException;
import org.peerlog.value.Value;

/** Every version of one peer, in memory: what both of its copies hold. */
final class History {
  private record Version(Program program, List<Fact> facts, Map<String, List<List<Value>>> rows) {}

  private final List<Version> versions = new ArrayList<>();

  History() {
    write(Program.EMPTY, List.of());
  }

  void write(Program program, List<Fact> facts) {
    List<Fact> distinct = facts.stream().distinct().toList();
    Map<String, List<List<Value>>> rows = new LinkedHashMap<>();
    distinct.forEach(f -> rows.computeIfAbsent(f.relation(), _ -> new ArrayList<>()).add(f.row()));
    versions.add(new Version(program, distinct, rows));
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
    return new PagedSnapshot(version, at(version), pageRows, readable);
  }

  private record PagedSnapshot(
      long version, PeerState state, int pageRows, BooleanSupplier readable) implements Snapshot {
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
      if (!program().indexes().get(index.ordinal()).equals(index)) {
        throw new AssertionError(index + " is not an index of version " + version);
      }
      return page(
          state.facts().getOrDefault(index.relation(), List.of()).stream()
              .filter(
                  row ->
                      IntStream.range(0, key.length)
                          .allMatch(i -> key[i].equals(row.get(index.columns().get(i)))))
              .sorted((a, b) -> Arrays.compare(inOrder(index, a), inOrder(index, b)))
              .toList());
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
