package org.peerlog.datalog.store;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;

/**
 * Some rows of a lookup. Long lookups come in pages so that the reader can take turns with other
 * work; an unread rest holds no resources.
 *
 * @param cells the rows one after another, each in declared column order; not to be changed
 * @param rest reads the next page, which may be empty; null after the last
 */
public record Page(Value[] cells, int rows, @Nullable Supplier<Page> rest) {
  public static final Page EMPTY = new Page(Value.NONE, 0, null);

  /** The rows of some lookups, one after another. Each is made only when its turn comes. */
  public static Page chain(List<Supplier<Page>> lookups) {
    if (lookups.isEmpty()) {
      return EMPTY;
    }
    Page first = lookups.getFirst().get();
    return lookups.size() == 1
        ? first
        : first.then(() -> chain(lookups.subList(1, lookups.size())));
  }

  private Page then(Supplier<Page> more) {
    return new Page(cells, rows, rest == null ? more : () -> rest.get().then(more));
  }

  /** These rows and the rest, with only the distinct values that each page has in that column. */
  Page firstColumn() {
    Value[] values =
        IntStream.range(0, rows)
            .mapToObj(row -> cells[row * (cells.length / rows)])
            .distinct()
            .toArray(Value[]::new);
    return new Page(values, values.length, rest == null ? null : () -> rest.get().firstColumn());
  }
}
