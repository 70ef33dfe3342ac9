package org.peerlog.supply.form;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.MemoryAccount;

/** What a form may use of the request that it answers. */
public interface FormRequest {
  /** The name of the peer that is asked. */
  String origin();

  /** That peer's rules. */
  Program program();

  MemoryAccount memory();

  /** A new summary of the form, which is charged to that account. */
  Summary summary(MemoryAccount memory);

  /** The query, with that summary's rows in place of its own. */
  Queries.Admitted summed(Summary summary, Supplier<Summary> newSummary, Queries.Admitted query);

  /** For a form that may need more queries than its first. */
  Series beginSeries(Queries.Admitted first);

  /** Further queries, within the request's deadline. */
  interface Series {
    /** After the pause, admits the query as of those versions. */
    CompletionStage<Queries.Admission> admit(
        String query, Map<String, Long> versions, Duration pause);

    /** No query will follow. */
    void end();
  }
}
