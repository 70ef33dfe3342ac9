package org.peerlog.server.http.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.FormRequest;
import org.peerlog.supply.form.Summary;

/** Serves a form from one call. */
record FormCall(Queries queries, Call call, CheckedQuery.Sound checked, Form form)
    implements FormRequest {
  @Override
  public String origin() {
    return call.peer().name().toString();
  }

  @Override
  public Program program() {
    return checked.program();
  }

  @Override
  public MemoryAccount memory() {
    return call.exchange().memory();
  }

  @Override
  public Summary summary(MemoryAccount memory) {
    return requireNonNull(form.summary(call.peer().name(), checked.request().today(), memory));
  }

  @Override
  public Queries.Admitted summed(
      Summary summary, Supplier<Summary> newSummary, Queries.Admitted query) {
    return checked.summed(call, summary, newSummary, query);
  }

  @Override
  public Series beginSeries(Queries.Admitted first) {
    Queries.Series series = queries.beginSeries(first);
    return new Series() {
      @Override
      public CompletionStage<Queries.Admission> admit(
          String query, Map<String, Long> versions, Duration pause) {
        return CompletableFuture.supplyAsync(
                () -> question(query, versions),
                CompletableFuture.delayedExecutor(
                    pause.toMillis(), MILLISECONDS, Thread::startVirtualThread))
            .thenCompose(series::admit);
      }

      @Override
      public void end() {
        series.end();
      }
    };
  }

  private Question question(String text, Map<String, Long> versions) {
    Question whole = checked.askedIn(call);
    Map<String, Long> pins = new HashMap<>(whole.asOf());
    pins.putAll(versions);
    return whole.about(Query.parse(text, program(), call.isOwner()), pins, false);
  }
}
