package org.peerlog.supply.form;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.NativeSpillSpace;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Pack;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * Gives random dossiers to an audit by their keys, beside calls that may be any parts. Exactly
 * those parts must pass that a plain search says should, and every row must be what it is when the
 * dossiers come whole and in another order.
 */
class AuditModelTest {
  private static final Value BLANK = Value.of("");
  private static final Text ORIGIN = Value.of("a");

  private enum Kind {
    RAW,
    BILL,
    EXPIRED,
    /** Its lines come one by one, after their number. */
    LONG_BILL,
    /** The same, but the last never comes. */
    CUT_BILL,
    GARBLED_BILL,
    /** It is reached, and its maker says nothing. */
    SILENT,
    UNREACHED
  }

  private record Line(int part, Value supplier) {}

  private record Part(Value name, Value maker, Kind kind, List<Line> lines) {
    Row key() {
      return Row.of(name, maker);
    }

    boolean hasBill() {
      return kind == Kind.BILL || kind == Kind.LONG_BILL;
    }
  }

  @Test
  void exactlyThePartsPassThatAPlainSearchPasses() {
    long passes = 0;
    for (int seed = 0; seed < 1500; seed++) {
      passes += check(seed, 24, new MemoryBudget(1 << 24));
    }
    assertThat(passes).isBetween(5_000L, 25_000L);
  }

  @Test
  void soTheyDoWhenMostOfThemAreOnDisk() {
    assertThat(check(2, 40_000, new MemoryBudget(3 << 20, new NativeSpillSpace())))
        .isGreaterThan(10_000);
  }

  private static int check(int seed, int count, MemoryBudget budget) {
    var random = new Random(seed);
    List<Part> parts = draw(random, count);
    List<Missing> missing =
        seed % 2 == 0 ? List.of() : List.of(new Missing("gone", Missing.Reason.DEADLINE, ""));
    try (MemoryAccount memory = budget.open(new Asker(0, "auditor"))) {
      memory.allowPaging();
      Audit keyed = audit(parts, memory);
      List<Row> rows = new ArrayList<>();
      for (Part part : parts) {
        if (part.kind == Kind.SILENT) {
          rows.add(Row.of(Value.of(EvidenceQuery.PART)).concat(part.key()));
          keyed.add(rows.getLast());
        }
        KeyedRows table = keyed.keyedRows();
        for (Row dossier : dossiers(part, parts)) {
          table.add(number(table, part), dossier, calls(table, part, parts, random));
          rows.add(table.kind().concat(part.key()).concat(dossier));
        }
      }
      Audit whole = audit(parts, JudgementTest.memory(1 << 30));
      Collections.shuffle(rows, random);
      whole.addAll(rows);

      Set<Row> judged = keyed.rows(missing).map(Row::of).collect(Collectors.toSet());
      assertThat(judged.equals(whole.rows(missing).map(Row::of).collect(Collectors.toSet())))
          .as("seed %d", seed)
          .isTrue();
      Set<Row> passed =
          judged.stream()
              .filter(row -> row.hasAt(6, Row.of(Result.PASS.text())))
              .map(row -> row.columns(0, 2))
              .collect(Collectors.toSet());
      assertThat(passed.equals(passing(parts, missing.isEmpty()))).as("seed %d", seed).isTrue();
      return passed.size();
    }
  }

  private static Set<Row> passing(List<Part> parts, boolean isComplete) {
    Set<Integer> leadToAnEnd = new HashSet<>();
    for (int before = -1; before < leadToAnEnd.size(); ) {
      before = leadToAnEnd.size();
      for (int number = 0; number < parts.size(); number++) {
        Part part = parts.get(number);
        List<Line> heard = part.kind == Kind.GARBLED_BILL ? List.of() : heardLines(part);
        boolean isEnd =
            switch (part.kind) {
              case RAW, EXPIRED -> true;
              case BILL, LONG_BILL -> !namesAnother(number, part);
              case UNREACHED -> isComplete;
              case CUT_BILL, GARBLED_BILL, SILENT -> false;
            };
        if (isEnd || heard.stream().anyMatch(line -> leadToAnEnd.contains(line.part))) {
          leadToAnEnd.add(number);
        }
      }
    }
    Set<Row> passing = new HashSet<>();
    for (int number = 0; number < parts.size(); number++) {
      Part part = parts.get(number);
      if (part.kind == Kind.RAW
          || (part.hasBill()
              && namesAnother(number, part)
              && part.lines.stream().noneMatch(line -> parts.get(line.part).kind == Kind.UNREACHED)
              && (number == 0 || leadToAnEnd.contains(number)))) {
        passing.add(part.key());
      }
    }
    return passing;
  }

  private static boolean namesAnother(int number, Part part) {
    return part.lines.stream().anyMatch(line -> line.part != number);
  }

  private static List<Line> heardLines(Part part) {
    return part.lines.subList(0, part.lines.size() - (part.kind == Kind.CUT_BILL ? 1 : 0));
  }

  /** Names are shared by makers, begin with one another, and are not all short texts. */
  private static List<Part> draw(Random random, int count) {
    List<Part> parts = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      Kind kind =
          number == 0
              ? Kind.BILL
              : Kind.values()[random.nextInt(random.nextBoolean() ? 2 : Kind.values().length)];
      boolean hasLines = kind.name().endsWith("BILL");
      List<Line> lines =
          random
              .ints(hasLines ? 1 + random.nextInt(random.nextInt(8) == 0 ? 20 : 3) : 0, 0, count)
              .distinct()
              .mapToObj(
                  part -> new Line(part, random.nextInt(12) == 0 ? Value.of("z") : makerOf(part)))
              .toList();
      int name = number / 3;
      Value spelt =
          name % 8 == 7
              ? Value.of(48 + name)
              : Value.of("p" + name / 8 + "x".repeat(name % 8 == 6 ? 130 : 3 * (name % 8)));
      parts.add(new Part(spelt, makerOf(number), kind, lines));
    }
    return parts;
  }

  private static Value makerOf(int part) {
    return Value.of(List.of("a", "b", "bb").get(part % 3));
  }

  private static List<Row> dossiers(Part part, List<Part> parts) {
    if (part.kind == Kind.SILENT || part.kind == Kind.UNREACHED) {
      return List.of();
    }
    Value[] evidence = {
      Value.of("certified"),
      Value.of(part.lines.isEmpty() ? "raw" : "bill"),
      Value.of(1),
      Value.of("AS9100"),
      Dates.of(part.maker.equals(ORIGIN) ? "1969-12-01" : "2020-01-01"),
      Dates.of(part.kind == Kind.EXPIRED ? "2027-01-03" : "2027-01-04")
    };
    List<Value[]> lines =
        heardLines(part).stream()
            .map(line -> new Value[] {parts.get(line.part).name, makerOf(line.part), line.supplier})
            .toList();
    boolean isLoose = part.kind == Kind.LONG_BILL || part.kind == Kind.CUT_BILL;
    Value pack = isLoose ? Value.of(part.lines.size()) : Pack.of(lines.size(), lines::get);
    if (part.kind == Kind.GARBLED_BILL) {
      pack = Value.of(pack + "\tcut");
    }
    List<Row> rows = new ArrayList<>();
    Row blanks = Row.of(BLANK, BLANK, BLANK);
    rows.add(Row.of(Value.of(0), Pack.of(1, _ -> evidence), pack, BLANK).concat(blanks));
    if (isLoose) {
      lines.forEach(line -> rows.add(Row.of(Value.of(2)).concat(Row.of(line)).concat(blanks)));
    }
    return rows;
  }

  /** Mostly the parts of its lines, in any order. A liar's are others, such as their neighbours. */
  private static IntArrayList calls(KeyedRows table, Part part, List<Part> parts, Random random) {
    IntStream called =
        part.lines.stream()
            .mapToInt(line -> (line.part + (random.nextInt(10) == 0 ? 1 : 0)) % parts.size());
    var calls = IntArrayList.toList(called.map(each -> number(table, parts.get(each))));
    Collections.shuffle(calls, random);
    return calls;
  }

  private static int number(KeyedRows table, Part part) {
    return RowSet.numberOf(table.keys().add(0, part.key()));
  }

  private static Audit audit(List<Part> parts, MemoryAccount memory) {
    var query =
        new EvidenceQuery("", "", "Part", "Maker", parts.getFirst().name, "", null, null, null);
    var audit = new Audit(new Judgement(query, ORIGIN, Dates.TODAY, _ -> true, memory), memory);
    Value accepted = Value.of(EvidenceQuery.ACCEPTED);
    audit.add(Row.of(accepted, BLANK, BLANK, BLANK, BLANK, Value.of(1), Value.of("AS9100")));
    return audit;
  }
}
