package org.peerlog.supply.bills;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.Value;

/**
 * Finds the parts that are raw only on the word of an import by release 0.3.0, which took a part
 * with no dependencies for an empty one. It reads all of a peer's {@link Provenance}, and so
 * remembers what it found. No write adds such a part.
 */
public final class EarlierRawParts {
  private static final int MOST_NAMED = 5;
  private static final String RAW = "raw";
  private static final Value BLANK = Value.of("");
  private static final Value RAW_LIST = Value.of(RAW);

  /** By peer: the first few, when they were last looked for. */
  private final Map<Value, List<Value>> found = new ConcurrentHashMap<>();

  /** The first few. */
  public List<Value> in(Value peer, Snapshot facts) {
    if (!Provenance.isDeclaredIn(facts.program())
        || FactRows.declaration(facts.program(), RAW) == null) {
      return List.of();
    }
    if (found.get(peer) instanceof List<Value> known
        && known.stream().allMatch(part -> isInDoubt(part, facts))) {
      return known;
    }
    List<Value> parts =
        rows(facts, Provenance.RELATION)
            .filter(row -> row[1].equals(BLANK) && row[2].equals(RAW_LIST))
            .map(row -> row[0])
            .filter(part -> isInDoubt(part, facts))
            .limit(MOST_NAMED)
            .toList();
    found.put(peer, parts);
    return parts;
  }

  private static boolean isInDoubt(Value part, Snapshot facts) {
    List<Value[]> said = statements(part, facts);
    List<Value> callers =
        said.stream().filter(row -> says(row, Provenance.EMPTY)).map(row -> row[4]).toList();
    return !callers.isEmpty()
        && said.stream().anyMatch(row -> row[2].equals(RAW_LIST))
        && rows(facts, RAW, part).findAny().isPresent()
        && callers.stream()
            .flatMap(product -> statements(product, facts).stream())
            .noneMatch(row -> Provenance.showsALaterImport(row[2].toString()));
  }

  private static List<Value[]> statements(Value number, Snapshot facts) {
    return rows(facts, Provenance.RELATION, number, BLANK).toList();
  }

  private static boolean says(Value[] row, String statement) {
    return row[2].toString().equals(statement);
  }

  /** Those that begin with the key. */
  private static Stream<Value[]> rows(Snapshot facts, String table, Value... key) {
    Declaration declared = requireNonNull(FactRows.declaration(facts.program(), table));
    int width = declared.columns().size();
    return Stream.iterate(
            Optional.of(facts.read(declared.indexes().getFirst(), key)),
            Optional::isPresent,
            page -> page.map(Page::rest).map(Supplier::get))
        .map(Optional::orElseThrow)
        .flatMap(
            page ->
                IntStream.range(0, page.rows())
                    .mapToObj(
                        row -> Arrays.copyOfRange(page.cells(), row * width, (row + 1) * width)));
  }
}
