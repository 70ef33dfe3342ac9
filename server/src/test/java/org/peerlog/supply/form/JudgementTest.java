package org.peerlog.supply.form;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Pack;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * A row is written as its kind, part, maker, status, basis, count, standard and two days. Evidence
 * is given both in a pack and as the loose rows of a long dossier.
 */
class JudgementTest {
  private static final String ACCEPTS = "2,,,,,1,AS9100,,";
  private static final String GOOD = "1,p,b,certified,raw,1,AS9100,2020-01-01,2029-01-01";

  @Test
  void eachThingThatIsAbsentIsAFinding() {
    assertThat(status(GOOD)).isEqualTo("certified");
    assertThat(status("0,p,b,,,,,,")).isEqualTo("no evidence from its maker");
    assertThat(status("1,p,b,certified,raw,0,,,")).isEqualTo("its maker shows no certificate");
    assertThat(status(GOOD.replace("raw", "unknown"))).startsWith("no bill of materials");
    assertThat(status(GOOD.replace("AS9100", "OWN"))).isEqualTo("standard not accepted by a: OWN");
    assertThat(status(GOOD.replace("2020-01-01", "2027-01-05"))).startsWith("not valid before");
    assertThat(status(GOOD.replace("2029-01-01", "2027-01-03"))).startsWith("not valid after");
    assertThat(status(GOOD.replace("2029-01-01", "for ever"))).contains("no certificate");
    assertThat(status(GOOD.replace("certified", "Certified"))).startsWith("its maker says");
  }

  @Test
  void oneAcceptedCertificateThatHoldsIsEnough() {
    assertThat(
            status(
                "1,p,b,certified,bill,3,AS9100,2020-01-01,2021-01-01",
                "1,p,b,certified,bill,3,ISO9001,2020-01-01,2099-01-01",
                "1,p,b,certified,bill,3,AS9100,2027-01-04,2027-01-04"))
        .isEqualTo("certified");
  }

  @Test
  void aPartIsJudgedAmongManyThatAreAlikeAsItIsAlone() {
    var random = new Random(1);
    Audit together = judgement(null, 1 << 24);
    together.add(row(ACCEPTS));
    List<Row> alone = new ArrayList<>();
    for (int part = 0; part < 3000; part++) {
      Value name = Value.of("p" + part + "x".repeat(part % 150));
      List<Row> dossiers =
          Stream.generate(() -> nearlyGoodDossier(name, random))
              .limit(part % 10 == 9 ? 2 : 1)
              .distinct()
              .toList();
      Audit single = judgement(null, 1 << 20);
      single.add(row(ACCEPTS));
      single.addAll(dossiers);
      single.rows(List.of()).map(Row::of).forEach(alone::add);
      together.addAll(dossiers);
    }

    assertThat(together.rows(List.of()).map(Row::of).toList()).isEqualTo(alone);
    assertThat(alone)
        .filteredOn(row -> row.hasAt(6, Row.of(Result.PASS.text())))
        .hasSizeBetween(300, 2000);
  }

  private static Row nearlyGoodDossier(Value part, Random random) {
    String[][] choices = {
      {"certified", "recalled"},
      {"raw", "bill", "bill and raw", "unknown"},
      {"1", "2"},
      {"AS9100", "OWN" + random.nextInt(200), "AS9100\0d18262;"},
      {"2020-01-01", "2027-01-04", "2027-01-05", "1960-01-01", "\0d18262;", "64"},
      {"2029-01-1" + random.nextInt(10), "2027-01-04", "2027-01-03", "\0d29000;", "0.5"}
    };
    Value pack =
        Pack.of(
            random.nextInt(8) == 0 ? 2 : 1,
            _ ->
                Stream.of(choices)
                    .map(
                        some ->
                            value(some[random.nextInt(4) == 0 ? random.nextInt(some.length) : 0]))
                    .toArray(Value[]::new));
    byte[] bytes = ((Text) pack).utf8();
    if (random.nextInt(10) == 0) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(128);
    }
    Value[] dossier = row("1,q,b,0,,-1,,,").values();
    dossier[1] = part;
    dossier[4] = pack;
    return Row.of(dossier);
  }

  @Test
  void noAddedRowTurnsAFindingIntoAPass() {
    List<String> findings =
        List.of(
            GOOD.replace("certified", "recalled"),
            GOOD.replace("raw", "unknown"),
            GOOD.replace("AS9100", "ISO9001"),
            GOOD.replace("2029", "2021"),
            "1,p,b,certified,raw,0,,,");
    List<String> lies =
        List.of(GOOD, GOOD.replace(",1,", ",2,"), "2,,,,,1,ISO9001,,", "2,,,,,2,ISO9001,,");
    for (String finding : findings) {
      for (String lie : lies) {
        assertThat(status(finding, lie)).as("%s and %s", finding, lie).isNotEqualTo("certified");
      }
    }
  }

  @Test
  void aPartIsDueWhenItsCertificatesLeaveAGap() {
    String current = "1,p,b,certified,raw,2,AS9100,2020-01-01,2027-01-31";
    String renewal = "1,p,b,certified,raw,2,AS9100,2027-02-01,2029-01-01";
    assertThat(rows(90L, current, renewal)).isEmpty();
    assertThat(rows(90L, current, renewal.replace("02-01", "02-02"), "0,q,b,,,,,,"))
        .containsExactly(
            "q,b,,,no evidence from its maker,finding,,no_evidence unknown_contents,yes",
            "p,b,2027-01-31,27,certified,pass,,,yes");
  }

  @Test
  void aFormThatLacksMemoryOrTimeIsIncomplete() {
    var full = new Recorder(judgement(null, 1 << 20), () -> false);
    List<Row> many = IntStream.range(0, 100_000).mapToObj(n -> row("0," + n + ",b,,,,,,")).toList();
    full.form.rows(List.of(row(ACCEPTS), row(GOOD)));
    assertThatThrownBy(() -> full.form.rows(many)).isInstanceOf(MemoryLimitException.class);
    assertThat(full.finish()).containsExactly(Missing.Reason.LIMIT);
    assertThat(full.rows).isEmpty();

    var late = new Recorder(judgement(null, 1 << 20), () -> true);
    late.form.rows(List.of(row(GOOD)));
    assertThat(late.finish()).containsExactly(Missing.Reason.DEADLINE);
  }

  /** Stands for the engine behind a form and for the client before it. */
  private static final class Recorder implements Queries.Admitted, Queries.Client {
    final List<Row> rows = new ArrayList<>();
    final CompletableFuture<Verdict> end = new CompletableFuture<>();
    final SummaryAnswer form;

    Recorder(Summary summary, BooleanSupplier isLate) {
      form = new SummaryAnswer(this, summary, () -> summary, Value.of("a"), isLate);
      form.start(this);
    }

    Stream<Missing.Reason> finish() {
      var stats = new Verdict.Stats(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
      form.verdict(new Verdict(List.of(), Map.of(), stats, Map.of()));
      return end.join().missing().stream().map(Missing::reason);
    }

    @Override
    public void rows(List<Row> more) {
      rows.addAll(more);
    }

    @Override
    public void verdict(Verdict verdict) {
      end.complete(verdict);
    }

    @Override
    public long queryId() {
      return 1;
    }

    @Override
    public void start(Queries.Client client) {}

    @Override
    public void cancel() {}

    @Override
    public void confirmed() {}

    @Override
    public void refused(Queries.Busy busy) {}
  }

  private static String status(String... evidence) {
    assertThat(rows(null, evidence)).hasSize(1);
    return rows(null, evidence).getFirst().split(",", -1)[2];
  }

  /** Also checks that the order in which the rows come makes no difference. */
  private static List<String> rows(@Nullable Long days, String... given) {
    List<Row> stated =
        Stream.concat(Stream.of(given), Stream.of(ACCEPTS, "6,,b,AS9100,,,,,", "7,,b,1,,,,,"))
            .distinct()
            .map(JudgementTest::row)
            .toList();
    List<Row> loose = stated.stream().filter(row -> row.leadingSmallNumber() == 1).toList();
    var answers = new ArrayList<List<String>>();
    for (int seed = 0; seed < 16; seed++) {
      var rows = new ArrayList<>(stated);
      Value[] summary = row("1,p,b,,-1,-1,,,").values();
      summary[3] = Value.of(0);
      summary[4] = Value.of(loose.size());
      if (seed % 2 == 0) {
        rows.removeAll(loose);
        summary[4] = Pack.of(loose.size(), i -> loose.get(i).columns(4, 6).values());
      }
      rows.add(Row.of(summary));
      Collections.shuffle(rows, new Random(seed));
      Audit judgement = judgement(days, 1 << 20);
      rows.forEach(judgement::add);
      answers.add(
          judgement
              .rows(List.of())
              .map(row -> Stream.of(row).map(Value::toString).collect(joining(",")))
              .toList());
    }
    assertThat(answers).containsOnly(answers.getFirst());
    return answers.getFirst();
  }

  private static Audit judgement(@Nullable Long days, long bytes) {
    var query = new EvidenceQuery("", "", "Part", "Maker", null, "", null, null, days);
    Date today = requireNonNull(Date.parse("2027-01-04"));
    MemoryAccount memory = memory(bytes);
    return new Audit(new Judgement(query, Value.of("a"), today, _ -> true, memory), memory);
  }

  private static Row row(String line) {
    String[] cells = (line.replaceFirst("^1,p,b,", "1,p,b,1,") + ",").split(",", -1);
    return Row.of(Stream.of(cells).limit(10).map(JudgementTest::value).toArray(Value[]::new));
  }

  private static Value value(String cell) {
    return Date.parse(cell) instanceof Date day
        ? day
        : requireNonNullElse(Numeric.parse(cell), Value.of(cell));
  }

  static MemoryAccount memory(long bytes) {
    return new MemoryBudget(bytes).open(new Asker(0, "auditor"));
  }
}
