package org.peerlog.server.http.query;

import io.vertx.core.Future;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.peerlog.client.Verdict.Missing;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.peer.process.OwnThread;
import org.peerlog.peer.record.RecordHead;
import org.peerlog.peer.record.RecordSignature;
import org.peerlog.peer.record.RowHashes;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.format.AnswerLines;
import org.peerlog.server.http.format.QueryRequest;
import org.peerlog.supply.form.FindingCounts;

/**
 * Signs one answer.
 *
 * <p>Invariant: it hears of exactly the rows that were sent, so one that is cut short is signed as
 * the client has it.
 */
final class AnswerSeal {
  /** Sorting more would hold up the other virtual threads of a core for some milliseconds. */
  private static final int FEW_ROWS = 10_000;

  private final Call call;
  private final QueryRequest request;
  private final QueryRequest.AsWritten question;
  private final List<String> columns;
  private final RecordSignature.Signer signer;
  private final String askedAt;
  private RowHashes hashes = new RowHashes();

  AnswerSeal(
      Call call,
      QueryRequest request,
      QueryRequest.AsWritten question,
      List<String> columns,
      RecordSignature.Signer signer) {
    this.call = call;
    this.request = request;
    this.question = question;
    this.columns = columns;
    this.signer = signer;
    this.askedAt =
        Instant.now()
            .minus(call.exchange().sinceArrival())
            .truncatedTo(ChronoUnit.MILLIS)
            .toString();
  }

  /** Pays for rows that will be sent. Any thread may call. */
  void reserve(int rows) {
    call.exchange().memory().reserve((long) RowHashes.BYTES_PER_ROW * rows);
  }

  void sent(RowBlock rows) {
    rows.forEach(row -> hashes.add(List.of(row.values(columns.size()))));
  }

  /** Sorting a million hashes takes too long for the event loop. */
  Future<AnswerLines.Signed> sign(Verdict verdict) {
    var head =
        new RecordHead(
            call.peer().name().toString(),
            question.query(),
            question.form(),
            question.parameters(),
            askedAt,
            LocalDate.ofEpochDay(request.today().epochDay()),
            verdict.isComplete() ? "complete" : "incomplete",
            verdict.missing().stream()
                .map(each -> new Missing(each.peer(), each.reason().code(), each.detail()))
                .toList(),
            verdict.versions(),
            request.asOf(),
            columns);
    Map<String, Long> values =
        verdict.judged() instanceof FindingCounts counts && counts.values() != null
            ? counts.values()
            : Map.of();
    Integer admitted = request.form() == null ? null : request.form().admitted();
    RowHashes all = hashes;
    hashes = new RowHashes(); // A stalled connection keeps this seal alive.
    Supplier<AnswerLines.Signed> work =
        () ->
            new AnswerLines.Signed(
                askedAt,
                signer.sign(head, all, verdict.epochs(), admitted, values, call.caller().name()));
    return verdict.stats().rows() <= FEW_ROWS
        ? call.exchange().inBackground(work::get)
        : call.exchange()
            .await(CompletableFuture.supplyAsync(work, task -> OwnThread.start("signature", task)));
  }
}
