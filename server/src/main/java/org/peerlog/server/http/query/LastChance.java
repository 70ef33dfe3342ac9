package org.peerlog.server.http.query;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.function.Function;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.Refusal;

/**
 * Refuses a query within its first second while another thread still parses or plans it. On a full
 * core that can take seconds, and admission sees the query only afterwards. Confined to the event
 * loop.
 *
 * <p>Invariant: the work goes on to its end or its deadline, and the route lasts as long. So its
 * memory stays charged, and a form's plans are there for the next who asks.
 */
final class LastChance {
  private final Exchange exchange;
  private boolean hasRefused;

  private LastChance(Exchange exchange) {
    this.exchange = exchange;
  }

  /**
   * @param allowed from the query's arrival to its deadline
   * @param next is given the finished work, unless the query has been refused
   */
  static <T> Future<?> during(
      Future<T> work,
      Exchange exchange,
      Duration allowed,
      Queries queries,
      Function<Future<T>, Future<?>> next) {
    if (work.isComplete()) {
      return next.apply(work);
    }
    var chance = new LastChance(exchange);
    Vertx vertx = exchange.loop().owner();
    long millis = Queries.LAST_CHANCE_MILLIS - exchange.sinceArrival().toMillis();
    long timer = vertx.setTimer(Math.max(1, millis), _ -> chance.take(queries, allowed));
    return work.transform(
        _ -> {
          vertx.cancelTimer(timer);
          return chance.hasRefused ? Future.succeededFuture() : next.apply(work).mapEmpty();
        });
  }

  private void take(Queries queries, Duration allowed) {
    if (queries.refusesUnready(exchange.sinceArrival(), allowed) && !exchange.response().closed()) {
      hasRefused = true;
      exchange.refuse(Refusal.busy(Queries.Busy.FOR_A_SECOND.retryAfter()));
    }
  }
}
