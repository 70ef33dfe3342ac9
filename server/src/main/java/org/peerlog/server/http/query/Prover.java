package org.peerlog.server.http.query;

import static java.util.Objects.requireNonNull;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Ordering;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.LanguageLimits;
import org.peerlog.datalog.proof.ClaimQuery;
import org.peerlog.datalog.proof.ConfirmedProof;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.format.ProofJson;
import org.peerlog.supply.form.Findings;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.Summary;

/** Proves one row of an answer, by asking the query again with that row's values filled in. */
final class Prover {
  /** How long after the deadline a proof that was found in time may still be turned into JSON. */
  private static final Duration WRITING_GRACE = Duration.ofMillis(500);

  private final Queries queries;
  private final Call call;
  private final CheckedQuery.Sound checked;

  Prover(Queries queries, Call call, CheckedQuery.Sound checked) {
    this.queries = queries;
    this.call = call;
    this.checked = checked;
  }

  /** Fails with a {@link Refusal} if the row is not in the answer, or if that can't be told. */
  Future<Buffer> proveAsJson(Value[] row) {
    return prove(row).compose(proof -> reading(() -> Buffer.buffer(ProofJson.of(proof))));
  }

  private Future<Text> prove(Value[] row) {
    Question question = checked.askedIn(call);
    if (checked.summary(call) instanceof Summary summary) {
      return proveJudged(question, summary, row);
    }
    Query query = question.query();
    if (row.length != query.columns().size()) {
      throw Refusal.invalid(
          "the row has %d values, but the query has %d columns"
              .formatted(row.length, query.columns().size()));
    }
    if (query.ordering() == null || query.ordering().limit() == Ordering.NO_LIMIT) {
      long started = System.nanoTime();
      return proveTrue(question, row)
          .recover(
              failure ->
                  mayBeTheRowsFault(failure)
                      ? proveIfFound(
                          question.after(Duration.ofNanos(System.nanoTime() - started)),
                          Until.ROW,
                          row)
                      : Future.failedFuture(failure));
    }
    // A row that is true may still be beyond the limit, and only the whole answer can tell.
    return proveIfFound(question, Until.COMPLETE, row);
  }

  /** Works out the form again, and proves that the row's part is reached and has that evidence. */
  private Future<Text> proveJudged(Question question, Summary summary, Value[] row) {
    if (!(summary instanceof Findings first)) {
      throw Refusal.invalid(
          "a total has no proof; add `.query` to the form's name to prove a line");
    }
    if (first.columns().contains(Findings.WAITING_FOR)) {
      throw Refusal.invalid("a product's result has no proof; prove a row of its `upstream`");
    }
    var evidence = new Judge(first);
    return findThen(
        question,
        Until.VERDICT,
        evidence,
        (pinned, found) ->
            call.exchange()
                .compute(
                    checked.request().deadline(), () -> grounds(evidence.judgement, row, found))
                .compose(
                    grounds ->
                        proveTrue(
                            pinned.about(grounds, pinned.asOf(), false), Arrays.copyOf(row, 2))));
  }

  /** Takes every row of a form's query. */
  private final class Judge implements Predicate<Value[]> {
    Findings judgement;

    Judge(Findings judgement) {
      this.judgement = judgement;
    }

    @Override
    public boolean test(Value[] row) {
      judgement.add(Row.of(row));
      return true;
    }

    void discardRows() {
      judgement = (Findings) requireNonNull(checked.summary(call));
    }
  }

  private Query grounds(Findings judgement, Value[] row, Found found) {
    Verdict verdict = found.verdict;
    requireNonNull(checked.request().form()).follow(verdict);
    if (judgement.grounds(row, verdict.missing()) instanceof String text) {
      Program program = checked.program();
      String free = Form.withFreeNames(text, name -> program.relation(name) != null);
      return Query.parse(free, program, call.isOwner());
    }
    throw refusal(verdict);
  }

  /**
   * A row that is not in the answer may name a peer that does not exist, or cause another error
   * that the query itself never meets. Only the whole answer can tell.
   */
  private static boolean mayBeTheRowsFault(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof Refusal refusal && (refusal.status() == 400 || refusal.status() == 403);
  }

  /**
   * Even a row of the answer may cause such an error, in a rule other than the one that gave it.
   */
  private Future<Text> proveIfFound(Question question, Until until, Value[] row) {
    return findThen(
        question,
        until,
        found -> Arrays.equals(found, row),
        (pinned, _) -> {
          long started = System.nanoTime();
          Query filtered = pinned.query().filteredTo(List.of(row));
          return proveTrue(pinned, row)
              .recover(
                  failure ->
                      mayBeTheRowsFault(failure)
                          ? proofOf(
                              pinned
                                  .about(filtered, pinned.asOf(), true)
                                  .after(Duration.ofNanos(System.nanoTime() - started)))
                          : Future.failedFuture(failure));
        });
  }

  private Future<Text> proveTrue(Question question, Value[] row) {
    Query query = question.query();
    Query ground = query.filledIn(List.of(row));
    List<Term.Variable> hidden = Derivation.hiddenVariables(query.columns(), query.body());
    boolean hasChoices = !hidden.isEmpty() || new Derivation(ground).nextSearch() != null;
    // If no answer can hold their values, the proof is made the costly way.
    if (!hasChoices || hidden.size() > LanguageLimits.ANSWER_COLUMNS) {
      return proofOf(question.about(ground, question.asOf(), true));
    }
    // A proof of a call with free columns would prove every answer of it. So first find values for
    // them, the cheap way.
    var witnesses = new Query(ground.relations(), ground.body(), hidden);
    return findThen(
        question.about(witnesses, question.asOf(), false),
        Until.ROW,
        _ -> true,
        (pinned, found) -> proveBy(new Derivation(witnesses.filledIn(List.of(found.row))), pinned));
  }

  private Future<Text> proveBy(Derivation derivation, Question question) {
    if (!(derivation.nextSearch() instanceof Query search)) {
      return proofOf(question.about(derivation.query(), question.asOf(), true));
    }
    return findThen(
        question.about(search, question.asOf(), false),
        Until.ROW,
        _ -> true,
        (pinned, found) -> {
          derivation.choose(found.row);
          return proveBy(derivation, pinned);
        });
  }

  /** Finds a row, and goes on with the question at that answer's versions, in the time left. */
  private Future<Text> findThen(
      Question question,
      Until until,
      Predicate<Value[]> isWanted,
      BiFunction<Question, Found, Future<Text>> next) {
    long started = System.nanoTime();
    // A peer is unreachable only once the time is up, and some must be left for the proof.
    Duration kept = until == Until.VERDICT ? question.timeLeft().dividedBy(4) : Duration.ZERO;
    return firstRow(question.sooner(kept), until, isWanted)
        .compose(
            found -> {
              Question pinned = question.pinnedTo(found.verdict);
              return next.apply(pinned.after(Duration.ofNanos(System.nanoTime() - started)), found);
            });
  }

  /**
   * @param verdict only its versions so far, if the query was not left to run to its end
   */
  private record Found(Value[] row, Verdict verdict) {}

  /** How much of an answer must have come before anything is concluded from a row of it. */
  private enum Until {
    /** A row of a plain query is true whatever the verdict, so a proof need not wait for one. */
    ROW,
    /** As for a row, but the query may also end without one, if asking again would not help. */
    ROW_OR_NONE,
    /** The caller must heed what is missing, which may be peers that can't be reached. */
    VERDICT,
    COMPLETE;

    /** A form's rows may all have gone straight to its judge. */
    boolean needsRow() {
      return this != ROW_OR_NONE && this != VERDICT;
    }

    boolean isMetBy(Verdict verdict) {
      return switch (this) {
        case ROW -> true;
        case ROW_OR_NONE -> verdict.missing().stream().noneMatch(Until::isTemporary);
        case VERDICT ->
            verdict.missing().stream()
                .allMatch(
                    each -> each.reason() == Missing.Reason.UNREACHABLE || !isTemporary(each));
        case COMPLETE -> verdict.isComplete();
      };
    }

    private static boolean isTemporary(Missing missing) {
      return switch (missing.reason()) {
        case BUSY, UNREACHABLE, DEADLINE, LIMIT -> true;
        case DENIED,
            NO_MODE,
            UNKNOWN_PEER,
            UNKNOWN_RELATION,
            NOT_STRATIFIED,
            EVALUATION_ERROR,
            VERSION_GONE ->
            false;
      };
    }
  }

  private Future<Text> proofOf(Question question) {
    return findThen(
        question,
        Until.ROW,
        _ -> true,
        (pinned, found) ->
            reading(() -> new ConfirmedProof(bytesOf(found.row[0])))
                .compose(proof -> confirm(proof, List.of(), pinned, found.verdict)));
  }

  /**
   * Asks each step that was relayed of its own peer, at the versions that have been read so far.
   */
  private Future<Text> confirm(
      ConfirmedProof proof, List<Value> replies, Question question, Verdict last) {
    long started = System.nanoTime();
    return reading(
            () -> {
              replies.forEach(reply -> proof.add(bytesOf(reply)));
              return proof.next();
            })
        .compose(
            next ->
                switch (next) {
                  case ConfirmedProof.Done(Text whole) -> Future.succeededFuture(whole);
                  case ConfirmedProof.Unconfirmed step -> throw unconfirmed(step, last);
                  case ConfirmedProof.Ask(ClaimQuery claims) -> {
                    List<Value> more = new ArrayList<>();
                    yield findThen(
                        question.about(claims).after(Duration.ofNanos(System.nanoTime() - started)),
                        Until.ROW_OR_NONE,
                        row -> more.add(row[1]) && more.size() == claims.size(),
                        (pinned, found) -> confirm(proof, more, pinned, found.verdict));
                  }
                });
  }

  private <T> Future<T> reading(Supplier<T> work) {
    return call.exchange()
        .compute(
            checked.request().deadline().plus(WRITING_GRACE),
            () -> {
              try {
                return work.get();
              } catch (MalformedException e) {
                throw Refusal.unavailable(
                    "a member that took part sent a malformed proof (%s); the query's verdict lists those that did"
                        .formatted(e.getMessage()));
              }
            });
  }

  private static Text bytesOf(Value proof) {
    if (proof instanceof Text bytes) {
      return bytes;
    }
    throw new MalformedException("it is " + proof.kind());
  }

  private static Refusal unconfirmed(ConfirmedProof.Unconfirmed step, Verdict last) {
    String message =
        "%s rests a step on %s at %s, which gave no proof of that when it was asked itself"
            .formatted(step.citedBy().peer(), step.premise(), step.premise().peer());
    return Refusal.unavailable(last.isComplete() ? message : message + ": " + describe(last));
  }

  private static String describe(Verdict incomplete) {
    Missing missing = incomplete.cause();
    return "%s is %s (%s)".formatted(missing.peer(), missing.reason().code(), missing.detail());
  }

  private Future<Found> firstRow(Question question, Until until, Predicate<Value[]> isWanted) {
    Exchange exchange = call.exchange();
    Duration asked = exchange.sinceArrival();
    var result = new CompletableFuture<Found>();
    int width = question.answerWidth();
    return checked
        .prepare(call, question)
        .compose(
            _ ->
                exchange.await(queries.admit(question.after(exchange.sinceArrival().minus(asked)))))
        .compose(
            admission -> {
              if (admission instanceof Queries.Busy(Duration retryAfter)) {
                throw Refusal.busy(retryAfter);
              }
              var query = checked.sorted(call, question.query(), (Queries.Admitted) admission);
              query.start(
                  new Queries.Client() {
                    private Value @Nullable [] first;
                    private Supplier<Verdict> soFar = () -> Verdict.EMPTY;

                    @Override
                    public void began(Supplier<Verdict> progress) {
                      soFar = progress;
                    }

                    @Override
                    public void rows(List<Row> rows) {
                      for (int i = 0; !result.isDone() && i < rows.size(); i++) {
                        Value[] row = rows.get(i).values(width);
                        first = isWanted.test(row) && first == null ? row : first;
                      }
                      if (first != null
                          && (until == Until.ROW || until == Until.ROW_OR_NONE)
                          && result.complete(new Found(first, soFar.get()))) {
                        query.cancel();
                      }
                    }

                    @Override
                    public @Nullable KeyedRows keyedRows() {
                      return isWanted instanceof Judge judge ? judge.judgement.keyedRows() : null;
                    }

                    @Override
                    public boolean needsEveryOwnRow() {
                      return keyedRows() == null;
                    }

                    @Override
                    public boolean discardRows() {
                      if (isWanted instanceof Judge judge) {
                        judge.discardRows();
                        return true;
                      }
                      return false;
                    }

                    @Override
                    public void confirmed() {}

                    @Override
                    public boolean hasSomethingToSend() {
                      return false;
                    }

                    @Override
                    public void refused(Queries.Busy busy) {
                      result.completeExceptionally(Refusal.busy(busy.retryAfter()));
                    }

                    @Override
                    public void verdict(Verdict verdict) {
                      if ((first != null || !until.needsRow()) && until.isMetBy(verdict)) {
                        result.complete(new Found(first == null ? new Value[0] : first, verdict));
                      } else {
                        result.completeExceptionally(refusal(verdict));
                      }
                    }
                  });
              exchange.onInterrupt(result::completeExceptionally);
              // An engine that is too busy to end the query must not keep the client waiting.
              Duration left =
                  checked
                      .request()
                      .deadline()
                      .plus(AnswerStream.GRACE)
                      .minus(exchange.sinceArrival());
              return exchange
                  .await(result.orTimeout(left.toMillis(), TimeUnit.MILLISECONDS))
                  .recover(
                      failure -> {
                        query.cancel();
                        return Future.failedFuture(
                            failure instanceof TimeoutException
                                ? Refusal.busy(Duration.ofSeconds(1))
                                : failure);
                      });
            });
  }

  private static Refusal notInAnswer() {
    return Refusal.notFound(
        "that row is not in the answer; to prove a row of an earlier answer, give its versions as"
            + " as_of, and its today");
  }

  private static Refusal refusal(Verdict verdict) {
    if (verdict.isComplete()) {
      return notInAnswer();
    }
    Missing missing = verdict.cause();
    String message = "no proof was found, and the answer is incomplete: " + describe(verdict);
    return switch (missing.reason()) {
      case BUSY -> Refusal.crowdedOut(missing);
      case DENIED, NO_MODE -> Refusal.forbidden(message);
      case UNREACHABLE, DEADLINE, LIMIT -> Refusal.unavailable(message);
      case UNKNOWN_PEER, UNKNOWN_RELATION, NOT_STRATIFIED, EVALUATION_ERROR, VERSION_GONE ->
          Refusal.invalid(message);
    };
  }
}
