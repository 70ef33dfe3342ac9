package org.peerlog.supply.form;

import static org.peerlog.supply.form.Evidence.BLANK;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * One row for each part of a {@link Judgement}. If the query has a number of days, only the
 * findings are given, and the parts that will be findings within so many days, soonest first.
 */
final class Audit implements Findings {
  private static final int EXPIRES_COLUMN = 4;

  private final Judgement judgement;
  private final Parts parts;
  private final @Nullable Long withinDays;
  private final MemoryAccount memory;
  private long findingsInside;

  Audit(Judgement judgement, MemoryAccount memory) {
    this.judgement = judgement;
    this.parts = judgement.parts();
    this.withinDays = judgement.query().withinDays();
    this.memory = memory;
  }

  @Override
  public List<String> columns() {
    String part = judgement.query().part();
    String maker = judgement.query().maker();
    return withinDays == null
        ? List.of(
            part,
            maker,
            "Status",
            "Standard",
            "Expires",
            "Basis",
            Result.COLUMN,
            "Note",
            REASONS,
            SETTLED)
        : List.of(
            part, maker, "Expires", DAYS_LEFT, "Status", Result.COLUMN, "Note", REASONS, SETTLED);
  }

  @Override
  public boolean isOrdered() {
    return withinDays != null;
  }

  @Override
  public boolean isLinear() {
    return withinDays == null;
  }

  @Override
  public void add(Row row) {
    judgement.add(row);
  }

  @Override
  public KeyedRows keyedRows() {
    return judgement.keyedRows();
  }

  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    if (withinDays != null) {
      judgement.conclude(missing);
      return due(withinDays).mapToObj(part -> dueRow(part, judgement.judge(part)));
    }
    var out = new ByteWriter(0);
    return Stream.iterate(cursor(missing), RowCursor::hasNext, same -> same)
        .map(
            rows -> {
              out.clear();
              rows.writeNext(out);
              return out.asRow().reader().getRow(new Row()).values();
            });
  }

  @Override
  public RowCursor cursor(List<Missing> missing) {
    if (withinDays != null) {
      return Findings.super.cursor(missing);
    }
    judgement.conclude(missing);
    return new EveryPart();
  }

  /** The product comes last, since its row counts the findings among the others. */
  private final class EveryPart implements RowCursor {
    private final PassingRows passing = new PassingRows(judgement, EXPIRES_COLUMN, memory);
    private final int product = judgement.product();
    private int next = listedFrom(0);

    @Override
    public boolean hasNext() {
      return next >= 0;
    }

    @Override
    public Result writeNext(ByteWriter out) {
      int part = next;
      next = part == product ? -1 : listedFrom(part + 1);
      if (part != product && passing.write(part, out)) {
        return Result.PASS;
      }
      Outcome outcome = judgement.judge(part);
      Value[] row = countedRow(part, outcome);
      if (outcome.result() == Result.PASS && hasNext()) {
        passing.remember(part, row);
      }
      out.putRow(row);
      return outcome.result();
    }

    private int listedFrom(int first) {
      int part = parts.nextListed(first);
      return part < 0 ? product : part == product ? listedFrom(part + 1) : part;
    }
  }

  @Override
  public @Nullable String grounds(Value[] row, List<Missing> missing) {
    if (rows(missing).noneMatch(each -> isNamedBy(each, row))) {
      return null;
    }
    int part = parts.find(row[0], row[1]);
    return judgement.grounds(part, judgement.judge(part), part != judgement.product());
  }

  private Value[] countedRow(int part, Outcome outcome) {
    String note = outcome.fullNote();
    if (part == judgement.product()) {
      String warning = judgement.isComplete() ? "" : "the audit is incomplete";
      note = Outcome.sentences(List.of(contents(), warning, note));
    } else if (outcome.result() == Result.FINDING) {
      findingsInside++;
    }
    Evidence shown = outcome.certificate();
    return new Value[] {
      parts.nameOf(part),
      parts.makerOf(part),
      outcome.status(),
      shown.standard(),
      shown.until(),
      outcome.basis().shownBasis(),
      outcome.result().text(),
      note.isEmpty() ? BLANK : Value.of(note),
      outcome.reasons(),
      outcome.settled()
    };
  }

  /**
   * The product's status and result are about its own evidence, and could be read as the audit's.
   */
  private String contents() {
    String found = "contains " + findingsInside + (findingsInside == 1 ? " finding" : " findings");
    return findingsInside == 0 ? "" : found;
  }

  private IntStream due(long days) {
    var passing = new BitSet();
    var places = new LongArrayList();
    for (int part = parts.nextListed(0); part >= 0; part = parts.nextListed(part + 1)) {
      int likeness = judgement.likeness(part);
      boolean isFinding = false;
      long day;
      if (likeness >= 0 && passing.get(likeness)) {
        day = judgement.lastDayOfOnlyCertificate(part);
      } else {
        Outcome outcome = judgement.judge(part);
        day = outcome.lastDay() instanceof Date last ? last.epochDay() : Integer.MIN_VALUE;
        isFinding = outcome.result() == Result.FINDING;
        if (likeness >= 0 && outcome.result() == Result.PASS) {
          passing.set(likeness);
        }
      }
      if (isFinding || day - judgement.today() <= days) {
        memory.reserve(3L * Long.BYTES); // For the sort.
        places.add(day << Integer.SIZE | part);
      }
    }
    return places.longStream().sorted().mapToInt(place -> (int) place);
  }

  private Value[] dueRow(int part, Outcome outcome) {
    return new Value[] {
      parts.nameOf(part),
      parts.makerOf(part),
      outcome.lastDay(),
      outcome.lastDay() instanceof Date last
          ? Value.of(last.epochDay() - judgement.today())
          : BLANK,
      outcome.status(),
      outcome.result().text(),
      Value.of(outcome.fullNote()),
      outcome.reasons(),
      outcome.settled()
    };
  }
}
