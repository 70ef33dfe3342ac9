package org.peerlog.supply.gate;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Value;

/**
 * A snapshot as it would be with other rows in one relation, for asking the rules "what if".
 *
 * @param keeps which of its own rows stay
 */
record SupposedFacts(Snapshot real, String relation, Predicate<Value[]> keeps, List<Value[]> more)
    implements Snapshot {
  @Override
  public Page read(Index index, Value[] key) {
    if (!index.relation().equals(relation)) {
      return real.read(index, key);
    }
    Fuel.spend(more.size(), 0);
    List<Integer> columns = index.columns();
    Stream<Value[]> matching =
        more.stream()
            .filter(
                row ->
                    IntStream.range(0, key.length)
                        .allMatch(i -> row[columns.get(i)].equals(key[i])));
    Page own = kept(real.read(index, key), columns.size());
    return pageOf(matching, () -> own);
  }

  @Override
  public Page readDistinct(Index index, Value[] key) {
    return index.relation().equals(relation) ? read(index, key) : real.readDistinct(index, key);
  }

  private Page kept(Page page, int width) {
    Supplier<Page> rest = page.rest();
    return pageOf(
        IntStream.range(0, page.rows())
            .mapToObj(i -> Arrays.copyOfRange(page.cells(), i * width, (i + 1) * width))
            .filter(keeps),
        rest == null ? null : () -> kept(rest.get(), width));
  }

  private static Page pageOf(Stream<Value[]> some, @Nullable Supplier<Page> rest) {
    List<Value[]> rows = some.toList();
    return new Page(rows.stream().flatMap(Stream::of).toArray(Value[]::new), rows.size(), rest);
  }

  @Override
  public long version() {
    return real.version();
  }

  @Override
  public long epoch() {
    return real.epoch();
  }

  @Override
  public Program program() {
    return real.program();
  }

  @Override
  public Program currentProgram() {
    return real.program();
  }

  @Override
  public boolean isUnchanged(int keyHash, long otherVersion) {
    return false;
  }

  @Override
  public long generation() {
    return real.generation();
  }
}
