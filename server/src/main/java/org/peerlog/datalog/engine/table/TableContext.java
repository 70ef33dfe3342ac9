package org.peerlog.datalog.engine.table;

import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.engine.exchange.Waits;
import org.peerlog.datalog.engine.wire.CallHeaders;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;

/** What all the tables of one site share. */
public final class TableContext {
  final int node;
  final long siteId;
  final Tags tags;
  final Workspace workspace;
  final MemoryAccount memory;
  final Agenda agenda;
  final Router router;
  final CallHeaders headers;
  final Waits waits;

  /** Every binding that any {@link Subquery} here was given. Most have only one or two. */
  final RowSet bindings;

  /** Those of the {@link #bindings} that were traced, and found to have no answers. */
  final BitSet barren = new BitSet(0);

  int goalTables;

  /** Null unless this is the origin, and its query may be a pulled walk. */
  @Nullable Consumer<WalkStart> walks;

  /** The peer that the next binding is to be logged against. */
  int caller;

  private final Row view = new Row();

  public TableContext(
      int node,
      long siteId,
      Tags tags,
      Workspace workspace,
      MemoryAccount memory,
      Agenda agenda,
      Router router,
      Waits waits) {
    this.node = node;
    this.siteId = siteId;
    this.tags = tags;
    this.workspace = workspace;
    this.memory = memory;
    this.agenda = agenda;
    this.router = router;
    this.headers = new CallHeaders(memory);
    this.waits = waits;
    this.bindings = new RowSet(memory);
  }

  /** Says whose rule or query gives the bindings that follow, for the disclosure log. */
  public void setCaller(int peer) {
    caller = peer;
  }

  /**
   * One of the {@link #bindings}, in a view that is valid until the next call.
   *
   * @param kept what {@link RowSet#add} gave for it
   */
  Row keptRow(int kept) {
    return bindings.row(RowSet.numberOf(kept), view);
  }

  public void announceWalksTo(@Nullable Consumer<WalkStart> listener) {
    walks = listener;
  }

  public int caller() {
    return caller;
  }

  public Waits waits() {
    return waits;
  }

  public int node() {
    return node;
  }

  public MemoryAccount memory() {
    return memory;
  }

  public Agenda agenda() {
    return agenda;
  }

  public Router router() {
    return router;
  }

  public CallHeaders headers() {
    return headers;
  }
}
