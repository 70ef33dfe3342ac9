package org.peerlog.supply.form;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.form.Evidence.BLANK;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.StandardRelease;

/**
 * One answer's way to the waivers of a peer that has many. A query would have to fetch them all,
 * since it can't know which parts will be findings. So those of each finding are read from the
 * asked copy instead, at the verdict's version.
 *
 * <p>Invariant: it gives just the rows that an auditor's query of {@code waived} would.
 */
public final class StoredWaivers {
  private static final String TABLE = "waiver";
  private static final int FEW = 250;
  private static final int UNTIL = 4;

  private final OriginFacts origin;
  private final AtomicBoolean hasMany;
  private final boolean isUsed;
  private volatile @Nullable Snapshot facts;

  private StoredWaivers(OriginFacts origin, AtomicBoolean hasMany) {
    this.hasMany = hasMany;
    this.isUsed = hasMany.get();
    this.origin = origin;
  }

  /**
   * Null if the peer has rules of its own for them. It does not read the disk.
   *
   * @param hasMany the peer's, which is set once a query has fetched many
   */
  public static @Nullable StoredWaivers of(OriginFacts origin, AtomicBoolean hasMany) {
    Text peer = origin.peer().name();
    Snapshot asked = origin.asked();
    boolean isPlain =
        StandardRelease.showsJustStoredWaivers(asked.program())
            && asked
                .currentProgram()
                .exportsSince(asked.program(), "waived", export -> export.admits(peer, peer, peer))
            && asked
                .currentProgram()
                .modes("waived", Waivers.columnsIn(asked.program()))
                .accept(_ -> false);
    return isPlain ? new StoredWaivers(origin, hasMany) : null;
  }

  /** If not, the query fetches the waivers. */
  boolean isUsed() {
    return isUsed;
  }

  /** So many have come from the query. */
  void noteCount(long count) {
    if (count > FEW) {
      hasMany.set(true);
    }
  }

  private static Index indexIn(Snapshot facts) {
    return requireNonNull(FactRows.declaration(facts.program(), TABLE)).indexes().getFirst();
  }

  /**
   * Call it before any is read.
   *
   * @throws UnreadableException if this copy can't read them at the verdict's version
   */
  void open() {
    Snapshot opened = origin.open();
    if (!StandardRelease.showsJustStoredWaivers(opened.program())) {
      throw origin.unreadable("waivers");
    }
    facts = opened;
  }

  int columns() {
    return Waivers.columnsIn(origin.asked().program());
  }

  /** Gives those that have not run out, as {@link Waivers} takes them. */
  void forEachOf(Value part, Date today, Consumer<Row> action) {
    Snapshot opened = requireNonNull(facts);
    Index index = indexIn(opened);
    int width = index.columns().size();
    if (!(part instanceof Text)) {
      return;
    }
    for (Page page = opened.read(index, new Value[] {part}); ; page = page.rest().get()) {
      Fuel.spend(1L + page.rows(), 0);
      for (int at = 0; at < page.rows() * width; at += width) {
        List<Value> row = Arrays.asList(page.cells()).subList(at, at + width);
        boolean hasScope = width == Waivers.COLUMNS;
        if (row.get(UNTIL).compareTo(today) >= 0) {
          action.accept(
              Row.of(
                  part,
                  row.get(1),
                  hasScope ? row.get(5) : BLANK,
                  hasScope ? row.get(6) : BLANK,
                  row.get(2),
                  row.get(3),
                  row.get(UNTIL)));
        }
      }
      if (page.rest() == null) {
        return;
      }
    }
  }
}
