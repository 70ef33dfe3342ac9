package org.peerlog.supply.form;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.Spliterators;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.trace.Recalls;
import org.peerlog.supply.trace.Screen;
import org.peerlog.supply.trace.Trace;

/** Asks one of the two forms that follow lots; see {@link Trace}. */
record TraceForm(SavedQuery saved) implements Form {
  private static final Pattern LATER_LIST =
      Pattern.compile("list (?!1 )\\d+ of \\d+ of its products\\z");

  private boolean isScreen() {
    return saved.at("/trace").asText().equals("screen");
  }

  @Override
  public String text(int waiverColumns, UnaryOperator<String> term) {
    Value part = saved.gives("part") ? given("part") : null;
    if (isScreen()) {
      return Screen.query(given("topic"), part);
    }
    if (saved.gives("lot") != (part != null)) {
      throw saved.invalid("takes both a part and its lot, or neither");
    }
    return part == null ? Recalls.query() : Recalls.query(part, given("lot"));
  }

  private Value given(String parameter) {
    Value value = saved.value(parameter);
    if (Folding.keyOf(value.toString()).isEmpty()) {
      throw saved.invalid("needs a %s that is not blank".formatted(parameter));
    }
    return value;
  }

  /** Its text has all its values in it. */
  @Override
  public @Nullable Text subject() {
    return null;
  }

  @Override
  public @Nullable Form withSubjectOf(Map<String, Value> values, Directory members) {
    return null;
  }

  /** With no list to hold them against, any values would pass. Rules are heeded at the verdict. */
  @Override
  public void check(Snapshot origin, Predicate<String> mayRead) {
    if (!isScreen()
        || !mayRead.test("restricts")
        || !(origin.program().relation("restricted") instanceof Relation table)
        || table.declaration() == null
        || !table.rules().isEmpty()) {
      return;
    }
    String topic = Folding.keyOf(given("topic").toString());
    Page page = origin.read(table.declaration().indexes().getFirst(), Value.NONE);
    for (; ; page = page.rest().get()) {
      for (int row = 0; row < page.rows(); row++) {
        if (page.cells()[row * table.arity()] instanceof Text each
            && Folding.keyOf(each.toString()).equals(topic)) {
          return;
        }
      }
      if (page.rest() == null) {
        throw saved.invalid(
            "needs a row of `restricted` for the topic \"%.80s\"".formatted(given("topic")));
      }
    }
  }

  @Override
  public Summary summary(Text origin, Date today, MemoryAccount memory) {
    return new Rows(
        isScreen()
            ? new Screen(given("topic"), origin, today, saved.isMember(), Products::listsOf, memory)
            : new Recalls(origin, saved.isMember(), memory));
  }

  private record Rows(Trace trace) implements Findings {
    @Override
    public List<String> columns() {
      return trace.columns();
    }

    @Override
    public void add(Row row) {
      trace.add(row);
    }

    @Override
    public Stream<Value[]> rows(List<Missing> missing) {
      return StreamSupport.stream(
          Spliterators.spliteratorUnknownSize(trace.rows(missing.isEmpty()), 0), false);
    }

    @Override
    public boolean continues(Value[] row, Value[] previous) {
      return row[row.length - 2] instanceof Text note
          && !note.equals(Evidence.BLANK)
          && LATER_LIST.matcher(note.toString()).find();
    }

    @Override
    public boolean isOrdered() {
      return false;
    }

    @Override
    public @Nullable SortedMap<String, Long> values() {
      return trace.values();
    }

    @Override
    public @Nullable String grounds(Value[] row, List<Missing> missing) {
      int part = columns().indexOf("Part");
      return row.length > part
          ? trace.grounds(row[part], each -> isNamedBy(each, row), missing.isEmpty())
          : null;
    }
  }
}
