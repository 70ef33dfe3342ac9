package org.peerlog.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Proof;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;

/** Dates and decimals on their whole way: written at one peer, and asked for at another. */
class ValuesIT {
  private static final LocalDate MARCH = LocalDate.of(2027, 3, 1);
  private static final BigDecimal TINY = new BigDecimal("0.000000000000000001");
  private static final BigDecimal HUGE = new BigDecimal("9223372036854775807.999999999999999999");
  private static final String VALID = "?- valid@b(Part, Expires, Grams) order by Expires desc";

  @SuppressWarnings("NullAway.Init") // JUnit sets it, before any test.
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path scratch) throws Exception {
    cluster = LocalCluster.start(scratch, List.of("a", "x", "b"), 3);
    PeerClient owner = cluster.owner("b");
    owner.installRules(
        """
        .decl lot(part: text, expires: date, grams: decimal).
        .index lot(expires). .index lot(grams). .export lot, valid.
        valid(P, E, G) :- lot(P, E, G), E >= today.
        """);
    owner.write(
        new Changes()
            .add("lot", "dust", MARCH, TINY)
            .add("lot", "moon", "9999-12-31", HUGE.toPlainString()));
    byte[] csv = "part,expires,grams\n=bolt,2026-12-31,3.0\n".getBytes(UTF_8);
    owner.load("lot", () -> new ByteArrayInputStream(csv));
    cluster.nodes().forEach(LocalNode::kill);
    cluster.up();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void anIndexFindsADateOrANumberAndNothingThatOnlyLooksLikeIt() throws IOException {
    assertThat(rows("?- lot@b(P, $x, G).", MARCH)).containsExactly(List.of("dust", TINY));
    assertThat(rows("?- lot@b(P, $x, _).", MARCH.toString())).isEmpty();
    assertThat(rows("?- lot@b(P, $x, _).", MARCH.toEpochDay())).isEmpty();
    assertThat(rows("?- lot@b(P, _, $x).", HUGE)).containsExactly(List.of("moon"));
    assertThat(rows("?- lot@b(P, _, $x).", new BigDecimal("3.00")))
        .containsExactly(List.of("=bolt"));
    assertThat(rows("?- lot@b(_, _, G) order by G limit $x.", 5))
        .containsExactly(List.of(TINY), List.of(3L), List.of(HUGE));
  }

  @Test
  void aProofIsOfTheAnswersOwnDateAndWithinItsLimit() throws IOException {
    PeerClient auditor = cluster.auditor("a");
    Query query = Query.of(VALID + ".");
    Answer answer = auditor.ask(query.on(LocalDate.of(2026, 1, 1)));
    List<Object> bolt = answer.rows().getLast();
    assertThat(bolt).containsExactly("=bolt", LocalDate.of(2026, 12, 31), 3L);

    Proof proof = auditor.why(query.repeating(answer.requireComplete()), bolt);
    assertThat(proof.from().getFirst().from().getFirst().args()).isEqualTo(bolt);
    Query firstTwo = Query.of(VALID + " limit 2.").repeating(answer.requireComplete());
    assertThat(auditor.why(firstTwo, answer.rows().get(1)).from().getFirst().args())
        .containsExactly("dust", MARCH, TINY);
    for (Query without : List.of(query.on(MARCH), firstTwo)) {
      assertThatThrownBy(() -> auditor.why(without, bolt))
          .isInstanceOfSatisfying(
              RefusedException.class, refusal -> assertThat(refusal.status()).isEqualTo(404));
    }
  }

  @Test
  void theCommandLineKeepsTheOrderAndARecordKeepsTheDate(@TempDir Path folder) throws Exception {
    Path record = folder.resolve("audit.json");
    String query = VALID + " limit $rows.";
    var asked =
        peerlog("query", "--today", "2020-02-02", "-p", "rows:number=3", "--record", record, query);
    assertThat(asked.expect(0).out().lines())
        .containsExactly(
            "Part,Expires,Grams",
            "moon,9999-12-31,9223372036854775807.999999999999999999",
            "dust,2027-03-01,0.000000000000000001",
            "'=bolt,2026-12-31,3");
    assertThat(peerlog("verify", record).expect(0).out())
        .contains("exactly its 3 rows", "as if the date were 2020-02-02");

    Files.writeString(record, Files.readString(record).replace("2020-02-02", "2020-02-03"));
    peerlog("verify", record).expect(5);
    assertThat(
            peerlog("why", "--today", "2020-02-02", "--row", "Expires=2027-03-01", VALID + ".")
                .expect(0)
                .out())
        .contains("lot@b(\"dust\", 2027-03-01, 0.000000000000000001)");
  }

  private static List<List<Object>> rows(String query, Object x) throws IOException {
    Answer answer = cluster.auditor("a").ask(Query.of(query).with("x", x));
    var _ = answer.requireComplete();
    return answer.rows();
  }

  private static Launcher.Result peerlog(Object... arguments) throws Exception {
    return Launcher.run(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster.folder(), "--at", "a"))
            .toArray());
  }
}
