package org.peerlog.server.http.query;

import io.vertx.core.Future;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.format.QueryRequest;
import org.peerlog.supply.form.FindingCounts;
import org.peerlog.supply.form.Findings;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.Summary;

/** The answer to a query that never ran. Like any other, it has columns, an id and a log line. */
final class UnreadAnswer {
  private UnreadAnswer() {}

  static Future<?> send(Call call, CheckedQuery.Unread unread, AnswerStream.Shared streams) {
    QueryRequest request = unread.request();
    Summary summary =
        request.form() instanceof Form form
            ? form.summary(call.peer().name(), request.today(), call.exchange().memory())
            : null;
    Verdict own = OwnVerdicts.unfinished(call, unread.reason(), unread.detail());
    var judged = summary instanceof Findings ? new FindingCounts(0, 0, 0, List.of(), null) : null;
    var verdict =
        new Verdict(own.missing(), own.versions(), own.stats(), own.work(), false, judged);
    String id = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    streams.noteEnd(call, id, verdict);
    if (CsvAnswer.isWanted(call)) {
      throw CsvAnswer.refusal(verdict);
    }
    List<String> columns = summary == null ? unread.columns() : summary.columns();
    var answer = new JsonAnswer(call, request, columns, id, streams);
    return answer
        .lastPart(RowBlock.EMPTY, null, verdict)
        .compose(body -> call.exchange().reply(answer.contentType(), AnswerStream.wrap(body)));
  }
}
