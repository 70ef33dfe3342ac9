package org.peerlog.cli.monitor;

import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import org.peerlog.client.Answer;
import org.peerlog.client.Query;

/** Puts a question to the monitored peer. */
interface Asker {
  /**
   * @param isWanted takes the columns and a row. The answer has only the rows that it accepts.
   */
  Answer ask(Query query, BiPredicate<List<String>, List<Object>> isWanted) throws IOException;

  default Answer ask(Query query) throws IOException {
    return ask(query, (_, _) -> true);
  }
}
