package org.peerlog.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Outcome;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;

class FindingTest {
  /** Each letter is a row, and a question mark makes the answer incomplete. */
  @ParameterizedTest(name = "recorded {0}, now {1}")
  @CsvSource({"ab,ba,0", "a,ab,5", "ab,a,5", "ab,ab?,3", "ab?,ab,3", "a?,ab,3", "ac?,ab,5"})
  void onlyTwoEqualCompleteAnswersVerify(String recorded, String now, int exitCode) {
    var record = record(Query.of("?- p(X)."), Instant.EPOCH, answer(recorded));
    assertThat(Finding.of(record, answer(now)).exitCode()).isEqualTo(exitCode);
  }

  @ParameterizedTest
  @CsvSource({"2027-01-04T12:00:00Z,0", "2027-01-06T00:00:00Z,5"})
  void aRecordFromTheFutureDoesNotVerify(Instant date, int exitCode) {
    var record = record(Query.of("?- p(X)."), date, answer("a"));
    Instant now = Instant.parse("2027-01-04T00:00:00Z");
    assertThat(Finding.of(record, answer("a")).checkDate(record, answer("a"), now).exitCode())
        .isEqualTo(exitCode);
  }

  @ParameterizedTest
  @CsvSource({
    "order by X limit 1,3",
    "limit $n,3",
    "', X < 9limit 1',3",
    "order by X,5",
    "', credit_limit(X), limit(X) order by X',5"
  })
  void anIncompleteRecordWithALimitMayHaveOtherRows(String ending, int exitCode) {
    Query query = Query.of("?- p(X) " + ending + ".");
    var record = record(query, Instant.EPOCH, answer("b?", true));
    assertThat(Finding.of(record, answer("a", true)).exitCode()).isEqualTo(exitCode);
  }

  @ParameterizedTest
  @CsvSource({"a,Result,0", "b,Result,5", "a,Other,5"})
  void aFormsRecordWithNoResultColumnIsVerifiedInTheColumnsThatItHas(
      String now, String added, int exitCode) {
    var record = record(Query.ofForm("upstream"), Instant.EPOCH, answer("a"));
    var again =
        new Answer(
            List.of("X", added, "Note"), List.of(List.of(now, "pass", "")), answer("").outcome());
    assertThat(Finding.of(record, record.comparable(again)).exitCode()).isEqualTo(exitCode);
  }

  @ParameterizedTest
  @CsvSource({
    "'','its bill leads only round a loop, and to nothing raw',0",
    "waived by me,'no bill of materials, and not listed as raw; revoked on 2027-01-01; waived by"
        + " me',0",
    "waived by you,its bill could not be read; waived by me,5",
    "'',its bill could not be read; waived by me,5",
    "waived by me,waived by me; its bill could not be read,5"
  })
  void aRecordWithNoReasonsNeedNotHaveThemInItsNotes(String then, String now, int exitCode) {
    Outcome complete = answer("").outcome();
    var recorded = new Answer(List.of("Note"), List.of(List.of(then)), complete);
    var record = record(Query.ofForm("upstream"), Instant.EPOCH, recorded);
    var again = new Answer(List.of("Note", "Reasons"), List.of(List.of(now, "loop")), complete);
    assertThat(Finding.of(record, record.comparable(again)).exitCode()).isEqualTo(exitCode);
  }

  @ParameterizedTest
  @CsvSource({
    "waived by me,still open for A; B; waived by me,0",
    "still open for A; waived by me,still open for A; waived by me,0",
    "still open for B; waived by me,still open for A; waived by me,5",
    "waived by you,still open for A; waived by me,5",
    "'',still open for A; waived by me,5"
  })
  void aRecordNeedNotSayForWhichSuppliersAFindingIsOpen(String then, String now, int exitCode) {
    Outcome complete = answer("").outcome();
    List<String> columns = List.of("Note", "Reasons");
    var recorded = new Answer(columns, List.of(List.of(then, "non_member")), complete);
    var record = record(Query.ofForm("upstream"), Instant.EPOCH, recorded);
    var again = new Answer(columns, List.of(List.of(now, "non_member")), complete);
    assertThat(Finding.of(record, record.comparable(again)).exitCode()).isEqualTo(exitCode);
  }

  @ParameterizedTest
  @CsvSource({
    "a|finding|not_listed,a|finding|no_certificate not_listed,0",
    "a|accepted|not_listed,a; b|accepted|no_certificate not_listed,0",
    "a|accepted|not_listed,a|finding|no_certificate not_listed,5",
    "a|finding|expired,a|finding|no_certificate not_listed,5",
    "b|finding|not_listed,a|finding|no_certificate not_listed,5",
    "a|finding|no_certificate not_listed,a|finding|not_listed,5"
  })
  void aRecordNeedNotHaveAReasonThatAnotherHid(String then, String now, int exitCode) {
    Outcome complete = answer("").outcome();
    List<String> columns = List.of("Status", "Result", "Reasons");
    var recorded = new Answer(columns, List.of(List.of((Object[]) then.split("\\|"))), complete);
    var record = record(Query.ofForm("upstream"), Instant.EPOCH, recorded);
    var again = new Answer(columns, List.of(List.of((Object[]) now.split("\\|"))), complete);
    assertThat(Finding.of(record, record.comparable(again)).exitCode()).isEqualTo(exitCode);
  }

  private static AuditRecord record(Query query, Instant askedAt, Answer answer) {
    ((ObjectNode) Verdicts.require(answer.outcome()).json()).put("asked_at", askedAt.toString());
    return AuditRecord.of("acme", query, answer);
  }

  private static Answer answer(String letters) {
    return answer(letters, false);
  }

  private static Answer answer(String letters, boolean isOrdered) {
    boolean isComplete = !letters.endsWith("?");
    var verdict =
        new Verdict(
            isComplete ? List.of() : List.of(new Verdict.Missing("smelt", "unreachable", "")),
            Map.of("acme", 1L),
            new Verdict.Stats(0, 0, 0, 0, 0, 0, 0, 0, 0),
            JsonNodeFactory.instance
                .objectNode()
                .put("today", "2027-01-04")
                .put("ordered", isOrdered));
    return new Answer(
        List.of("X"),
        letters
            .replace("?", "")
            .chars()
            .mapToObj(c -> List.<Object>of(Character.toString(c)))
            .toList(),
        isComplete ? new Outcome.Complete(verdict) : new Outcome.Incomplete(verdict));
  }
}
