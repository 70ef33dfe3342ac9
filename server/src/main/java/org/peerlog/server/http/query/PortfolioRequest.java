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
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.ProductRange;
import org.peerlog.supply.form.SlicedPortfolio;
import org.peerlog.supply.form.Summary;

/** Asks the queries of a portfolio's slices, within one request and its deadline. */
record PortfolioRequest(Queries.Series series, Call call, CheckedQuery.Sound checked, Form form)
    implements SlicedPortfolio.Request {
  @Override
  public CompletionStage<Queries.Admission> admit(
      ProductRange range, Map<String, Long> versions, Duration pause) {
    return CompletableFuture.supplyAsync(
            () -> question(range, versions),
            CompletableFuture.delayedExecutor(
                pause.toMillis(), MILLISECONDS, Thread::startVirtualThread))
        .thenCompose(series::admit);
  }

  @Override
  public void end() {
    series.end();
  }

  private Question question(ProductRange range, Map<String, Long> versions) {
    Query slice =
        Query.parse(form.sliceFor(checked.program(), range), checked.program(), call.isOwner());
    Question whole = checked.askedIn(call);
    Map<String, Long> pins = new HashMap<>(whole.asOf());
    pins.putAll(versions);
    return whole.about(slice, pins, false);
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
}
