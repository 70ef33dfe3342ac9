package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.client.StandardRules;

/**
 * A revoked part does not go from an audit's sight by a new number, or with a bought part's bill.
 */
class VanishingPartsTest {
  private static final String STORED =
      "part,DOOR part,PLATE part,SHIM raw,PLATE outside,Alder bom,DOOR,PLATE,acme,1"
          + " bom,DOOR,BOX,Alder,1 bom,BOX,PIN,smelt,1 bom,BOX,NUT,smelt,1"
          + " certificate,PLATE,AS9100,@500,@-900 revoked,PLATE,AS9100,@-20";
  private static final String DROPPED =
      "-part,PLATE -raw,PLATE -bom,DOOR,PLATE,acme,1 -certificate,PLATE,AS9100,@500,@-900";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          allow_withdrawals | DROPPED LEAVES PLACE PAPERS
          allow_withdrawals | DROPPED LEAVES PLACE
          allow_withdrawals | DROPPED LEAVES PAPERS
          allow_withdrawals | DROPPED PLACE PAPERS
          ''                | DROPPED LEAVES
          ''                | DROPPED PLACE certificate,N7,AS9100,@600,@-800
          ''                | DROPPED LEAVES PLACE certificate,N7,AS9100,@900,@-1
          ''                | DROPPED LEAVES PLACE PAPERS revoked,N7,AS9100,@-20
          ''                | DROPPED LEAVES bom,DOOR,SHIM,acme,1
          ''                | PLACE PAPERS
          allow_removals    | -bom,BOX,PIN,smelt,1 -bom,BOX,NUT,smelt,1
          allow_removals    | -bom,BOX,PIN,smelt,1 -bom,BOX,NUT,smelt,1 bom,BOX,BOX,Alder,1
          ''                | -bom,BOX,PIN,smelt,1
          ''                | -bom,BOX,PIN,smelt,1 -bom,BOX,NUT,smelt,1 raw,BOX
          ''                | -bom,BOX,PIN,smelt,1 -bom,BOX,NUT,smelt,1 -bom,DOOR,BOX,Alder,1
          """)
  void aWriteNeedsItsFlagJustIfItMayHideOne(String needs, String change, @TempDir Path folder)
      throws Exception {
    FactChange facts =
        FactChange.of(
            change
                .replace("DROPPED", DROPPED)
                .replace("LEAVES", "-revoked,PLATE,AS9100,@-20")
                .replace("PLACE", "part,N7 bom,DOOR,N7,acme,1")
                .replace("PAPERS", "certificate,N7,AS9100,@500,@-900"));
    try (var acme = new StoredPeer(folder)) {
      acme.set(StandardRules.text(), FactChange.of(STORED).added());
      List<String> sections =
          facts.relations().stream()
              .map(name -> StoredPeer.section("replace", name, facts.appliedTo(acme.facts())))
              .toList();
      TestApi.Reply reply = acme.load("", sections);
      assertThat(reply.json().at("/error/needs").asText()).isEqualTo(needs);
      if (!needs.isEmpty()) {
        reply = acme.load("?" + needs + "=true", sections);
      }
      assertThat(reply.status()).isEqualTo(200);
    }
  }
}
