package org.peerlog.simulation;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.RejoinedRows;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** The record of one query, as its client sees it. */
final class Audit implements AnswerListener {
  private static final String WITH_OWN_ROWS = "row(X, M, none) :-";

  final long id;
  final String text;
  final Question question;
  final SimulatedNode node;
  final long askedAt;

  /** Each peer's newest version when the query was asked. */
  final Map<String, Long> acknowledged;

  final Set<List<Value>> rows = new LinkedHashSet<>();

  /** If proofs were asked for. Any one of them stands in {@link #rows} as the empty row. */
  final Set<Text> proofs = new LinkedHashSet<>();

  @Nullable Verdict verdict;

  /** What a client would have had, if its answer had been cut short after one batch of rows. */
  record Cut(Set<List<Value>> rows, Verdict soFar) {}

  @Nullable Cut cut;

  /** It was cancelled, or its node crashed, so no verdict is owed. */
  boolean abandoned;

  private final Consumer<Audit> onVerdict;
  private final KeyedRows keyed = new RejoinedRows(this);
  private Supplier<Verdict> soFar = () -> Verdict.EMPTY;
  private int batches;

  Audit(
      long id,
      String text,
      Question question,
      SimulatedNode node,
      long askedAt,
      Map<String, Long> acknowledged,
      Consumer<Audit> onVerdict) {
    this.id = id;
    this.text = text;
    this.question = question;
    this.node = node;
    this.askedAt = askedAt;
    this.acknowledged = acknowledged;
    this.onVerdict = onVerdict;
  }

  long deadline() {
    return askedAt + question.timeLeft().toNanos();
  }

  boolean isOver() {
    return verdict != null || abandoned;
  }

  /** Half of the queries take their rows as the forms do. */
  @Override
  public @Nullable KeyedRows keyedRows() {
    boolean hasKeys =
        !question.wantsProof() && question.query().columns().size() >= KeyedRows.KEY_COLUMNS;
    return hasKeys && id % 2 == 0 ? keyed : null;
  }

  /** Half of the queries let own rows be left out, as the forms do. */
  @Override
  public boolean needsEveryOwnRow() {
    return question.wantsProof() || !text.startsWith(WITH_OWN_ROWS) || (id & 2) == 0;
  }

  /** With the own rows that may have been left out, since the second call has made a row. */
  Set<List<Value>> rowsAndImpliedOwnRows() {
    Set<List<Value>> all = new LinkedHashSet<>(rows);
    if (!needsEveryOwnRow()) {
      rows.forEach(row -> all.add(List.of(row.get(0), row.get(1), Value.of("none"))));
    }
    return all;
  }

  @Override
  public void began(Supplier<Verdict> ofQuery) {
    soFar = ofQuery;
  }

  @Override
  public void rows(List<Row> found) {
    require(verdict == null, "rows came after the verdict");
    if (question.wantsProof()) {
      found.stream()
          .map(row -> row.values()[0])
          .forEach(proof -> require(proofs.add((Text) proof), "a proof came twice"));
      rows.add(List.of());
      return;
    }
    int width = question.query().columns().size();
    for (Row each : found) {
      List<Value> row = List.of(each.values());
      require(row.size() == width, "a row of the wrong width", row);
      require(rows.add(row), "a row came twice", row);
    }
    if (batches++ == Math.floorMod(id, 7)) {
      cut = new Cut(Set.copyOf(rows), soFar.get());
    }
  }

  @Override
  public void verdict(Verdict given) {
    require(verdict == null, "a second verdict came");
    verdict = given;
    onVerdict.accept(this);
  }

  /** Throws an {@link Error}, which the engine's guard against its own bugs does not catch. */
  void require(boolean holds, String otherwise, Object... evidence) {
    if (!holds) {
      throw new AssertionError(otherwise + ": " + Arrays.toString(evidence) + "\n" + this);
    }
  }

  @Override
  public String toString() {
    return "query %x at %s on n%d, %s, as of %s on %s, within %s: %s\n%s"
        .formatted(
            id,
            question.origin().name(),
            node.id,
            question.token(),
            question.asOf(),
            question.today(),
            question.timeLeft(),
            text,
            verdict == null
                ? "no verdict"
                : verdict.missing() + " " + verdict.versions() + " " + verdict.stats());
  }
}
