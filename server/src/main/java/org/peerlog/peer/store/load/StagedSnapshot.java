package org.peerlog.peer.store.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.store.entry.RowCheck;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/**
 * A peer as a write would leave it: the stored facts with a load's differences laid over them,
 * perhaps under new rules. Rules can be run on it. The differences stay in the load's file, where
 * they are sorted for an index when it is first read. A relation that is not stored has no rows.
 */
public final class StagedSnapshot implements Snapshot {
  private final Program program;
  private final RecordingSnapshot stored;
  private final Map<String, RelationDifference> differences;
  private final SortSpace space;
  private final Map<Index, Overlay> overlays = new HashMap<>();

  StagedSnapshot(
      Program program,
      RecordingSnapshot stored,
      Map<String, RelationDifference> differences,
      SortSpace space) {
    this.program = program;
    this.stored = stored;
    this.differences = differences;
    this.space = space;
  }

  /** A whole relation. Only added rows have origins. */
  public RowCursor all(String relation) {
    if (!(FactRows.declaration(program, relation) instanceof Declaration now
        && FactRows.declaration(stored.program(), relation) instanceof Declaration then
        && now.conflictWith(then) == null)) {
      return RowCursor.empty();
    }
    SortedKeys keys = new StoredKeys(stored, relation, space::pause);
    if (differences.get(relation) instanceof RelationDifference changes) {
      keys =
          new ChangedKeys(
              keys, changes.removed.read(space::pause), changes.added.read(space::pause));
    }
    var rows = new RowCursor(keys, then.columns().size());
    if (now.columns().size() == then.columns().size()) {
      return rows;
    }
    var widened = new RowSorter(space);
    while (rows.next()) {
      widened.add(now.withDefaults(rows.row()), null);
    }
    return widened.sorted();
  }

  /** Whether {@link #all} would give a row. It seldom reads one. */
  public boolean hasRows(String relation) {
    return (FactRows.declaration(program, relation) instanceof Declaration declared
            && !(differences.get(relation) instanceof RelationDifference changes
                && changes.removed.count() > 0)
            && inStore(declared.indexes().getFirst()) instanceof Index index
            && stored.hasFacts(index))
        || all(relation).next();
  }

  /** The first row with that value in a column that passes a test, if there is one. */
  public @Nullable StagedRow find(
      String relation, int column, Value value, Predicate<StagedRow> test) {
    return find(relation, List.of(column), new Value[] {value}, false, test);
  }

  /**
   * As the other, by the values of the first of some columns.
   *
   * @param isDistinct whether one row for each value of the next column will do
   */
  public @Nullable StagedRow find(
      String relation,
      List<Integer> columns,
      Value[] key,
      boolean isDistinct,
      Predicate<StagedRow> test) {
    if (!(FactRows.declaration(program, relation) instanceof Declaration declared)) {
      return null;
    }
    Rows some = overlay(ledBy(columns, relation, declared)).read(key, isDistinct);
    while (true) {
      for (StagedRow row : some.rows) {
        if (test.test(row)) {
          return row;
        }
      }
      if (some.rest == null) {
        return null;
      }
      some = some.rest.get();
    }
  }

  /**
   * Gives the values in a column whose text passes a test, some perhaps many times.
   *
   * @param mayBegin see {@link PrefixSearch}
   */
  public void search(
      String relation, int column, Predicate<String> mayBegin, Consumer<Value> action) {
    if (!(FactRows.declaration(program, relation) instanceof Declaration declared)) {
      return;
    }
    RowCursor unsearched = RowCursor.empty();
    RelationDifference changes = differences.get(relation);
    if (inStore(ledBy(List.of(column), relation, declared)) instanceof Index index) {
      boolean losesRows = changes != null && changes.removed.count() > 0;
      PrefixSearch.forEach(
          stored,
          index,
          mayBegin,
          space::pause,
          value -> {
            if (!losesRows || find(relation, column, value, _ -> true) != null) {
              action.accept(value);
            }
          });
      if (changes != null) {
        unsearched = new RowCursor(changes.added.read(space::pause), index.columns().size());
      }
    } else {
      unsearched = all(relation);
    }
    while (unsearched.next()) {
      if (unsearched.row()[column] instanceof Value value && mayBegin.test(value.toString())) {
        action.accept(value);
      }
    }
  }

  /** As the other, in the last of some columns, among the rows with given values in the rest. */
  public void search(
      String relation,
      List<Integer> columns,
      Value[] key,
      Predicate<String> mayBegin,
      Consumer<Value> action) {
    if (!(FactRows.declaration(program, relation) instanceof Declaration declared)) {
      return;
    }
    Overlay overlay = overlay(ledBy(columns, relation, declared));
    if (overlay.inStore != null) {
      Value[] longer = Arrays.copyOf(key, key.length + 1);
      PrefixSearch.forEach(
          stored,
          overlay.inStore,
          key,
          mayBegin,
          space::pause,
          value -> {
            longer[key.length] = value;
            if (find(relation, columns, longer, false, _ -> true) != null) {
              action.accept(value);
            }
          });
    }
    Rows added = overlay.added(prefixOf(key), null, new Rows(List.of(), null));
    for (; added != null; added = added.rest == null ? null : added.rest.get()) {
      added.rows.stream()
          .map(each -> each.row()[columns.getLast()])
          .filter(value -> mayBegin.test(value.toString()))
          .forEach(action);
    }
  }

  /** The same index of the stored facts, if they have one. */
  private @Nullable Index inStore(Index index) {
    return FactRows.declaration(stored.program(), index.relation()) instanceof Declaration then
            && RowCheck.of(program, index.relation()).declaration().conflictWith(then) == null
        ? then.indexes().stream()
            .filter(each -> each.columns().equals(index.columns()))
            .findFirst()
            .orElse(null)
        : null;
  }

  private static Index ledBy(List<Integer> first, String relation, Declaration declared) {
    for (Index index : declared.indexes()) {
      if (Collections.indexOfSubList(index.columns(), first) == 0) {
        return index;
      }
    }
    IntStream all = IntStream.range(0, declared.columns().size());
    return new Index(-1, relation, Stream.concat(first.stream(), all.boxed()).distinct().toList());
  }

  @Override
  public Page read(Index index, Value[] key) {
    return overlay(index).read(key, /* isDistinct= */ false).asPage();
  }

  @Override
  public Page readDistinct(Index index, Value[] key) {
    return overlay(index).read(key, /* isDistinct= */ true).asPage();
  }

  private Overlay overlay(Index index) {
    stored.noteRead(index.relation()); // An overlay may hold stored rows.
    return overlays.computeIfAbsent(index, Overlay::new);
  }

  private record Rows(List<StagedRow> rows, @Nullable Supplier<Rows> rest) {
    Page asPage() {
      Value[] cells =
          rows.stream().flatMap(each -> Arrays.stream(each.row())).toArray(Value[]::new);
      Supplier<Rows> more = rest;
      return new Page(cells, rows.size(), more == null ? null : () -> more.get().asPage());
    }
  }

  /** One index: the added rows, and then those of the store's own that are not removed. */
  private final class Overlay {
    private final List<Integer> columns;
    private final RunLookup added;
    private final RunLookup removed;

    /** Null if the store has no such index. Every row then counts as added. */
    private final @Nullable Index inStore;

    private final boolean isStoreEmpty;

    Overlay(Index index) {
      String relation = index.relation();
      columns = index.columns();
      inStore = inStore(index);
      isStoreEmpty = inStore != null && stored.isEmpty(inStore);
      if (inStore != null && differences.get(relation) instanceof RelationDifference changes) {
        added = lookupIn(changes.added);
        removed = lookupIn(changes.removed);
      } else {
        added = sort(inStore == null ? all(relation) : RowCursor.empty());
        removed = sort(RowCursor.empty());
      }
    }

    private RunLookup lookupIn(Run run) {
      return IntStream.range(0, columns.size()).allMatch(i -> columns.get(i) == i)
          ? open(run)
          : sort(new RowCursor(run.read(space::pause), columns.size()));
    }

    private RunLookup sort(RowCursor rows) {
      var sorter = new RowSorter(space);
      while (rows.next()) {
        sorter.add(inIndexOrder(rows.row()), rows.origin());
      }
      return open(sorter.asOneRun());
    }

    private RunLookup open(Run run) {
      space.memory().reserve(3 * Math.min(run.keyBytes(), Run.BLOCK_BYTES));
      return new RunLookup(run, space::pause);
    }

    private Value[] inIndexOrder(Value[] row) {
      var ordered = new Value[row.length];
      Arrays.setAll(ordered, i -> row[columns.get(i)]);
      return ordered;
    }

    Rows read(Value[] key, boolean isDistinct) {
      space.pause();
      byte[] prefix = prefixOf(key);
      boolean hasRemoved = !removed.page(prefix, null).isEmpty();
      Page page = Page.EMPTY;
      if (inStore != null && !isStoreEmpty) {
        page =
            isDistinct && !hasRemoved
                ? stored.readDistinct(inStore, key)
                : stored.read(inStore, key);
      }
      return added(prefix, null, kept(page, hasRemoved));
    }

    private Rows added(byte[] prefix, byte @Nullable [] after, Rows kept) {
      List<byte[]> keys = added.page(prefix, after);
      if (keys.isEmpty()) {
        return kept;
      }
      List<StagedRow> rows = new ArrayList<>();
      for (byte[] key : keys) {
        Value[] ordered = SortKeys.row(key, columns.size());
        var row = new Value[ordered.length];
        Arrays.setAll(row, i -> ordered[columns.indexOf(i)]);
        rows.add(new StagedRow(row, Origin.ofTag(SortKeys.tag(key))));
      }
      return new Rows(
          rows, () -> RunLookup.isFull(keys) ? added(prefix, keys.getLast(), kept) : kept);
    }

    private Rows kept(Page page, boolean hasRemoved) {
      List<StagedRow> rows = new ArrayList<>();
      int width = columns.size();
      for (int i = 0; i < page.rows(); i++) {
        Value[] row = Arrays.copyOfRange(page.cells(), i * width, (i + 1) * width);
        if (!hasRemoved || removed.page(prefixOf(inIndexOrder(row)), null).isEmpty()) {
          rows.add(new StagedRow(row, null));
        }
      }
      space.pause();
      Supplier<Page> rest = page.rest();
      return new Rows(rows, rest == null ? null : () -> kept(rest.get(), hasRemoved));
    }
  }

  private static byte[] prefixOf(Value[] key) {
    return key.length == 0
        ? SortedKeys.EVERY_KEY
        : SortKeys.leading(SortKeys.of(key, 0), key.length);
  }

  @Override
  public long version() {
    return stored.version();
  }

  @Override
  public long epoch() {
    return stored.epoch();
  }

  @Override
  public Program program() {
    return program;
  }

  @Override
  public Program currentProgram() {
    return program;
  }

  @Override
  public boolean isUnchanged(int keyHash, long otherVersion) {
    return false;
  }

  @Override
  public long generation() {
    throw new UnsupportedOperationException("nothing that is read here may be cached");
  }
}
