package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Missing.Reason;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.FormRequest;
import org.peerlog.supply.form.Summary;
import org.peerlog.supply.form.SummaryAnswer;

/** The slices run on the engine, and a test says which of them fail. */
class SlicedPortfolioTest {
  private static final Value ROOT = Value.of(15);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("forms.seeds", 30));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void slicesGiveTheRowsOfTheWholePortfolioDespiteRefusals(int seed) throws Exception {
    var random = new SplittableRandom(seed);
    checkSlices(drawn(random), random, 5);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void slicesKeepEachProductsOwnWaivers(int seed) throws Exception {
    var random = new SplittableRandom(seed);
    checkSlices(new WaiverModel(random).forms(), random, WaiverModel.PRODUCTS.size());
  }

  private static void checkSlices(Forms forms, SplittableRandom random, int allProducts)
      throws Exception {
    String name = random.nextBoolean() ? "portfolio" : "portfolio-expiring";
    String[] days = name.equals("portfolio") ? new String[0] : new String[] {"days", "2000"};
    int most = random.nextInt(1, allProducts);
    var run =
        new Run(
            forms,
            forms.form(name, days),
            products ->
                products > most ? Reason.LIMIT : random.nextInt(3) == 0 ? Reason.BUSY : null);
    Verdict verdict = run.finish();
    assertThat(verdict.missing()).isEmpty();
    assertThat(run.rows).containsExactlyInAnyOrderElementsOf(forms.ask(name, days).rows());
    assertThat(verdict.stats().rows()).isEqualTo(run.rows.size());
    assertThat(run.pins).hasSizeGreaterThan(1).containsOnly(verdict.versions());
    assertThat(run.versionsAtRows).allMatch(verdict.versions()::equals);
  }

  @ParameterizedTest
  @EnumSource(names = {"LIMIT", "DEADLINE", "UNREACHABLE", "DENIED"})
  void oneIncompleteSliceMakesThePortfolioIncomplete(Reason reason) throws Exception {
    Forms forms = drawn(new SplittableRandom(1));
    var script = new ArrayList<>(List.of(Reason.LIMIT, reason));
    var run =
        new Run(
            forms, forms.form("portfolio"), _ -> script.isEmpty() ? null : script.removeFirst());
    assertThat(run.finish().missing()).contains(new Missing("b", reason, ""));
  }

  @Test
  void productsThatTheFirstQueryNeverNamedAreStillCutIntoSlices() throws Exception {
    var forms = new Forms(Forms.RULES + "product(p). product(q). product(r).");
    var run =
        new Run(forms, forms.form("portfolio"), products -> products > 1 ? Reason.LIMIT : null);
    run.firstGivesNoRows = true;
    assertThat(run.finish().missing()).isEmpty();
    assertThat(run.rows)
        .hasSize(3)
        .containsExactlyInAnyOrderElementsOf(forms.ask("portfolio").rows());
  }

  @Test
  void aQueryThatWasGivenUpIsNotKeptWhileItsSlicesRun() throws Exception {
    var forms = new Forms(Forms.RULES + "product(p). product(q).");
    var run =
        new Run(forms, forms.form("portfolio"), products -> products > 1 ? Reason.LIMIT : null);
    assertThat(run.finish().missing()).isEmpty();
    for (int i = 0; i < 10 && !run.first.refersTo(null); i++) {
      System.gc();
    }
    assertThat(run.first.get()).isNull();
    assertThat(run.portfolio).as("keeps it reachable until here").isNotNull();
  }

  private static Forms drawn(SplittableRandom random) {
    return new Forms(
        Stream.of("a", "b", "c")
            .map(member -> PortfolioTest.drawMember(member, random))
            .toArray(String[]::new));
  }

  private static final class Run implements FormRequest, FormRequest.Series, Queries.Client {
    final List<List<String>> rows = new ArrayList<>();
    final List<Map<String, Long>> pins = new ArrayList<>();
    final List<Map<String, Long>> versionsAtRows = new ArrayList<>();
    boolean firstGivesNoRows;
    WeakReference<Queries.Admitted> first = new WeakReference<>(null);
    Queries.@Nullable Admitted portfolio;
    private final MemoryBudget budget = new MemoryBudget(1 << 28);
    private final MemoryAccount account = budget.open(new Asker(0, "auditor"));

    private Supplier<Verdict> soFar = () -> Verdict.EMPTY;
    private volatile boolean isEnded;
    private final Forms forms;
    private final Form form;
    private final IntFunction<@Nullable Reason> failure;
    private final CompletableFuture<Verdict> end = new CompletableFuture<>();

    /**
     * @param failure of a query with so many products
     */
    Run(Forms forms, Form form, IntFunction<@Nullable Reason> failure) {
      this.forms = forms;
      this.form = form;
      this.failure = failure;
    }

    Verdict finish() throws Exception {
      try (account) {
        Queries.Admitted whole = query(form.queryFor(forms.originsRules));
        first = new WeakReference<>(whole);
        portfolio = form.answer(whole, summary(account), this);
        portfolio.start(this);
        end.get(5, TimeUnit.MINUTES);
      }
      assertThat(budget.heldBytes()).isZero();
      assertThat(isEnded).isTrue();
      return end.get();
    }

    private Queries.Admitted query(String text) {
      return new Queries.Admitted() {
        @Override
        public long queryId() {
          return 1;
        }

        @Override
        public void start(Queries.Client client) {
          Peers.Answer answer = forms.peers.start(text, false, false);
          answer.needsEveryOwnRow = client.needsEveryOwnRow();
          answer.keyedRows = client.keyedRows();
          client.began(answer.soFar);
          forms.peers.finish(answer);
          if (!(firstGivesNoRows && pins.isEmpty())) {
            client.rows(
                answer.cells.stream().map(row -> Row.of(row.toArray(Value[]::new))).toList());
          }
          long products = answer.cells.stream().filter(row -> row.getFirst().equals(ROOT)).count();
          client.verdict(
              failure.apply((int) products) instanceof Reason reason
                  ? answer.verdict().withMissing(List.of(new Missing("b", reason, "")))
                  : answer.verdict());
        }

        @Override
        public void cancel() {}
      };
    }

    @Override
    public CompletionStage<Queries.Admission> admit(
        String text, Map<String, Long> versions, Duration pause) {
      pins.add(versions);
      return CompletableFuture.completedStage(
          pins.size() % 3 == 0 ? Queries.Busy.FOR_A_SECOND : query(text));
    }

    @Override
    public String origin() {
      return "a";
    }

    @Override
    public Program program() {
      return forms.originsRules;
    }

    @Override
    public MemoryAccount memory() {
      return account;
    }

    @Override
    public Series beginSeries(Queries.Admitted query) {
      return this;
    }

    @Override
    public void end() {
      isEnded = true;
    }

    @Override
    public Summary summary(MemoryAccount memory) {
      return requireNonNull(form.summary(Value.of("a"), Dates.TODAY, memory));
    }

    @Override
    public Queries.Admitted summed(
        Summary summary, Supplier<Summary> newSummary, Queries.Admitted query) {
      return new SummaryAnswer(query, summary, newSummary, Value.of("a"), () -> false);
    }

    @Override
    public void began(Supplier<Verdict> ofQuery) {
      soFar = ofQuery;
    }

    @Override
    public void rows(List<Row> some) {
      versionsAtRows.add(soFar.get().versions());
      some.forEach(row -> rows.add(Stream.of(row.values()).map(Value::toString).toList()));
    }

    @Override
    public void verdict(Verdict verdict) {
      end.complete(verdict);
    }

    @Override
    public void confirmed() {}

    @Override
    public void refused(Queries.Busy busy) {
      end.completeExceptionally(new AssertionError("refused"));
    }
  }
}
