package org.peerlog.server.http.owner;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.time.Instant;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import org.peerlog.peer.disclosure.Disclosed;
import org.peerlog.peer.disclosure.DisclosureLog;
import org.peerlog.peer.process.OwnThread;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.FairSemaphore;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;

/** An owner's record of who asked, a page at a time. */
public final class DisclosureRoute {
  private static final int DEFAULT_PAGE = 100;
  private static final int MAX_PAGE = 10_000;

  private static final long LINE_BYTES = 2048;
  private static final int READS_AT_ONCE = 4;

  private final DisclosureLog disclosures;
  private final FairSemaphore reads = new FairSemaphore(READS_AT_ONCE);

  public DisclosureRoute(DisclosureLog disclosures) {
    this.disclosures = disclosures;
  }

  public Future<?> page(Call call) {
    Exchange exchange = call.exchange();
    long before = parameter(exchange, "before", Long.MAX_VALUE, Long.MAX_VALUE);
    int limit = (int) parameter(exchange, "limit", DEFAULT_PAGE, MAX_PAGE);
    exchange.memory().reserve(LINE_BYTES * limit);
    Callable<ObjectNode> read = () -> describe(disclosures.read(call.peer(), before, limit));
    return exchange
        .inBackground(reads, () -> OwnThread.call("disclosure-page", read))
        .compose(exchange::reply);
  }

  private static long parameter(Exchange exchange, String name, long fallback, long max) {
    String text = exchange.request().getParam(name, Long.toString(fallback));
    try {
      long value = Long.parseLong(text);
      if (value >= 1 && value <= max) {
        return value;
      }
    } catch (NumberFormatException e) {
      // Refused below, like any other bad value.
    }
    throw Refusal.invalid(name + " must be a whole number from 1 to " + max);
  }

  private static ObjectNode describe(Disclosed.Page page) {
    ObjectNode reply = Json.object();
    ArrayNode lines = reply.putArray("disclosures");
    for (Disclosed line : page.lines()) {
      switch (line) {
        case Disclosed.Entry entry -> {
          ObjectNode item =
              lines
                  .addObject()
                  .put("time", time(entry.timeMillis()))
                  .put("query", HexFormat.of().toHexDigits(entry.query()))
                  .put("caller", entry.caller())
                  .put("origin", entry.origin())
                  .put("asker", entry.asker())
                  .put("relation", entry.relation())
                  .put("bindings", entry.bindings())
                  .put("tuples", entry.tuples());
          if (entry.confirmed() > 0) {
            item.put("confirmed", entry.confirmed());
          }
          if (entry.version() > 0) {
            item.put("version", entry.version());
          }
        }
        case Disclosed.Gap(long timeMillis, long entries) ->
            lines.addObject().put("time", time(timeMillis)).put("lost", entries);
      }
    }
    return page.next() == null ? reply : reply.put("next", page.next().toString());
  }

  private static String time(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }
}
