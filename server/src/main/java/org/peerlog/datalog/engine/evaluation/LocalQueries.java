package org.peerlog.datalog.engine.evaluation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Asks one peer's rules about any snapshot, on the caller's thread, with no cache and no other
 * peer. This is how a write is judged before it is saved.
 */
public final class LocalQueries implements AutoCloseable {
  private static final int MOST_FUEL = 1 << 24;
  private static final int MOST_REMOTE_CALLS = 1 << 10;

  /**
   * @param rows whole, in the order of the relation's columns
   * @param asksOthers whether the rules call another peer. Such a call is taken to have no answers
   */
  public record Answers(List<Value[]> rows, boolean asksOthers) {}

  /** For a call that wants no column, the one answer that says that it holds. */
  private static final Row HOLDS = new ByteWriter(1).putRow(Row.EMPTY).asRow();

  private final QueryContext query;
  private long spentFuel;

  public LocalQueries(Directory directory, Peer peer, Date today, MemoryAccount memory) {
    var limits = new EngineLimits(MOST_FUEL, MOST_FUEL, 0, 0, 0, MOST_FUEL, 0);
    var workspace = new Workspace(new ExpansionCache(0, 0));
    query = new QueryContext(directory, peer, today, limits, memory.openAnother(), workspace);
  }

  /**
   * @param column the place of the given value
   * @param given null for the whole relation
   * @return null if the call fits no mode, or the rules fail or are too costly
   */
  public @Nullable Answers ask(
      Snapshot facts, Relation relation, int column, @Nullable Value given) {
    return ask(facts, relation, column, given, (_, _) -> false);
  }

  /**
   * @param isSupposed whether a call to another peer that wants no column is taken to hold. It gets
   *     the relation's name and the {@link RemoteCall}
   */
  public @Nullable Answers ask(
      Snapshot facts,
      Relation relation,
      int column,
      @Nullable Value given,
      BiPredicate<String, Row> isSupposed) {
    Planner planner = Planner.of(facts.program());
    Plan plan = plan(planner, relation, given == null ? -1 : column);
    Value[] binding = given == null ? Value.NONE : new Value[] {given};
    var told = new ByteWriter(0);
    for (int calls = 0; plan != null && calls < MOST_REMOTE_CALLS; calls++) {
      var peer = new PeerContext(query, query.origin, facts, planner, _ -> {});
      var usage = new Usage(query.memory, /* isRepeatable= */ false);
      var solver = new Solver(peer, usage, told.asRow());
      try {
        Page page = solver.answers(plan, peer.frameFor(plan, binding));
        Fuel.spend(1 + usage.fuel, 0);
        spentFuel += usage.fuel;
        if (!(solver.neededCall() instanceof Row call)) {
          return new Answers(rowsOf(page, plan.answerWidth(), column, given), calls > 0);
        }
        boolean holds =
            Goal.readFrom(new RemoteCall().wrap(call).goal().reader()) instanceof Goal goal
                && goal.answerWidth() == 0
                && isSupposed.test(goal.relation(), call);
        told.putRow(call).putRow(holds ? HOLDS : Row.EMPTY);
      } catch (InlineCall.Abandoned _) {
        return null;
      } finally {
        query.memory.release(query.memory.reservedBytes());
      }
    }
    return null;
  }

  /** The work of all the answers so far, which is about one unit for each row read. */
  public long spentFuel() {
    return spentFuel;
  }

  /** False if each of the relation's modes needs a value. */
  public static boolean canList(Snapshot facts, Relation relation) {
    return plan(Planner.of(facts.program()), relation, -1) != null;
  }

  private static @Nullable Plan plan(Planner planner, Relation relation, int boundColumn) {
    var pattern = new byte[relation.arity()];
    for (int i = 0, wanted = 0; i < pattern.length; i++) {
      pattern[i] = i == boundColumn ? Adornment.BOUND : (byte) wanted++;
    }
    return planner.plan(new Goal(relation.name(), new Adornment(pattern), Evidence.NONE));
  }

  private static List<Value[]> rowsOf(Page page, int width, int column, @Nullable Value given) {
    List<Value[]> rows = new ArrayList<>();
    List<Value> cells = Arrays.asList(page.cells());
    for (int i = 0; i < page.rows(); i++) {
      List<Value> row = new ArrayList<>(cells.subList(i * width, (i + 1) * width));
      if (given != null) {
        row.add(column, given);
      }
      rows.add(row.toArray(Value.NONE));
    }
    return rows;
  }

  @Override
  public void close() {
    query.memory.close();
  }
}
