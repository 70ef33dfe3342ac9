package org.peerlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryTest {
  private static final Verdict EARLIER =
      new Verdict(
          List.of(),
          Map.of("acme", 3L),
          new Verdict.Stats(0, 0, 0, 0, 0, 0, 0, 0, 0),
          JsonNodeFactory.instance.objectNode().put("today", "2027-01-04").put("admitted", 7));

  @Test
  void aRepetitionNamesItsMembersJustWhereANodeTakesThat() {
    Query form = Query.ofForm("portfolio");
    assertThat(form.repeating(EARLIER).body()).containsEntry("admitted", 7L);
    assertThat(form.repeating(EARLIER).signed().body()).doesNotContainKey("admitted");
    assertThat(form.signed().repeating(EARLIER).body()).doesNotContainKey("admitted");
    assertThat(Query.of("?- part(P).").repeating(EARLIER).body()).doesNotContainKey("admitted");
  }
}
