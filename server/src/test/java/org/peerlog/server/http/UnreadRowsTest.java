package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.client.StandardRules;

/** The gate's checks of the tables for recalls and screening, one write at a time. */
class UnreadRowsTest {
  private static final List<String> TRACED =
      FactChange.of(
              """
              part,DOOR part,00417 raw,00417 raw,TAPE product,DOOR outside,Alder
              bom,DOOR,00417,acme,4 bom,DOOR,LATCH-01,smelt,1 bom,DOOR,TAPE,Alder,3
              lot_input,DOOR,S-1,LATCH-01,smelt,H-77 lot_input,DOOR,S-1,TAPE,Alder,004711
              shipment,DOOR,S-1,Air,@-9 notice,N-1,00417,acme,*,cracks,@-3
              notice,N-2,TAPE,Alder,T-05,glue,@-3 notice,N-3,LATCH-01,smelt,H-9,rust,@-3
              declaration,*,acme,svhc,none,@90,x declaration,00417,acme,svhc,lead,@-5,x
              declaration,TAPE,Alder,svhc,none,@90,x restricted,svhc,lead,ours
              """)
          .added();
  private static final String RESPELT =
      "-part,00417 -raw,00417 -bom,DOOR,00417,acme,4 part,417 raw,417 bom,DOOR,417,acme,4 ";
  private static final String RENAMED =
      "-part,00417 -raw,00417 -bom,DOOR,00417,acme,4 part,PIN raw,PIN bom,DOOR,PIN,acme,4 ";
  private static final String NO_LEAD = "-declaration,00417,acme,svhc,lead,@-5,x ";

  private static StoredPeer acme;

  @BeforeAll
  static void open(@TempDir Path folder) throws Exception {
    acme = new StoredPeer(folder);
  }

  @AfterAll
  static void close() {
    acme.close();
  }

  @BeforeEach
  void reset() {
    acme.set(StandardRules.text(), TRACED);
  }

  /** A tilde stands for a space. */
  private static TestApi.Reply write(String facts) throws Exception {
    FactChange change = FactChange.of(facts);
    return acme.post("", new FactChange(spaced(change.removed()), spaced(change.added())));
  }

  private static List<String> spaced(List<String> facts) {
    return facts.stream().map(fact -> fact.replace("~", " ")).toList();
  }

  private static String problems(TestApi.Reply reply) {
    assertThat(reply.status()).as(reply.response().body()).isEqualTo(400);
    return String.join("\n", reply.json().at("/error/problems").findValuesAsText("message"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        RESPELT + "| the notice for \"00417\" of acme would never be read",
        RESPELT + "| the declaration for \"00417\" of acme would never be read",
        RESPELT + "part,00417 | would not count for \"417\"",
        RESPELT + NO_LEAD + "| the one for * would then cover 417",
        NO_LEAD + "| the one for * would then cover that part",
        "-bom,DOOR,LATCH-01,smelt,1 bom,DOOR,LATCH-1,smelt,1 | would not count for \"LATCH-1\"",
        "-bom,DOOR,TAPE,Alder,3 bom,DOOR,TAPE,ALDER,3 outside,ALDER | if the maker is ALDER",
        "-bom,DOOR,00417,acme,4 bom,DOOR,00417,smelt,4 | have the part from the member smelt",
        RENAMED + "| a new part takes its place in DOOR",
        "notice,N,TAPE,ALDER,T-1,x,@-1 | if the maker is Alder",
        "notice,N,TAPE,Birch,T-1,x,@-1 | if the maker is Alder",
        "notice,N,LATHC-01,smelt,H-1,x,@-1 | if it is \"LATCH-01\"",
        "part,LATCH-01 notice,N,LATCH-01,acme,H-1,x,@-1 | write that member as the maker",
        "notice,N,TAPE,Alder,4711,x,@-1 | misses your lot \"004711\"",
        "notice,N,TAPE,acme,Lot~4711,x,@-1 | misses your lot \"004711\"",
        "notice,N,DOOR,acme,S1,x,@-1 | misses your lot \"S-1\"",
        "lot_input,DOOR,S-2,TAPE,Alder,T-5 | misses your lot \"T-5\"",
        "notice,N,LATCH-01,smelt,H-77/78,x,@-1 | misses your lot \"H-77\"",
        "notice,N,00417,acme,H-70~to~H-80,x,@-1 | several lots",
        "notice,N,00417,acme,H-7*,x,@-1 | several lots",
        "notice,N,00417,acme,All~lots,x,@-1 | or * for any lot",
        "notice,N,DOOR,acme,S-1,x,9999-12-31 | can't be meant",
        "lot_input,door,S-1,LATCH-01,smelt,H-78 | if it is \"DOOR\"",
        "lot_input,LATCH-01,B-1,LATCH-01,smelt,H-78 | write that member's lot",
        "lot_input,DOOR,S-2,LATCH-1,smelt,H-78 | if it is \"LATCH-01\"",
        "lot_input,DOOR,S-2,LATCH-01,smelt,N/A | or * for any lot",
        "lot_input,DOOR,S-2,LATCH-01,smelt,0 | or * for any lot",
        "lot_input,DOOR,S-2,LATCH-01,smelt,False | or * for any lot",
        "shipment,DOR,S-2,Air,@-1 | if it is \"DOOR\"",
        "declaration,TAPE,Alder,svhc,-,@9,x | names nothing",
        "declaration,TAPE,Alder,svhc,#N/A,@9,x | formula or error",
        "declaration,DOOR,acme,sv-hc,lead,@9,x | spell them alike",
        "restricted,svhc,02-Jun-89,ours | turned into a date",
        "restricted,svhc,6/2/7789,ours | turned into a date",
        "restricted,svhc,7789-06-02,ours | turned into a date",
        "restricted,svhc,7789-06-2;1333-82-0,ours | looks like several",
        "restricted,svhc,7789-06-2~/~1333-82-0,ours | looks like several",
        "restricted,svhc,USA/CHN,ours | If it is one name, keep it whole",
        "restricted,svhc,*,ours | does not stand for any",
        "-shipment,DOOR,S-1,Air,@-9 | 1 row of shipment, which could hide a finding: (DOOR, S-1,"
            + " Air"
      })
  void aWriteThatCouldHideAFindingIsRefused(String change, String why) throws Exception {
    assertThat(problems(write(change))).contains(why);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        RESPELT + "part,00417 notice,N-1,417,acme,*,cracks,@-3 declaration,417,acme,svhc,lead,@9,x",
        NO_LEAD + "declaration,00417,acme,SVHC,none,@90,y",
        "restricted,svhc,85.17.12,ours",
        RENAMED + NO_LEAD + "notice,N-1,PIN,acme,*,cracks,@-3",
        RENAMED + "part,00417",
        "-part,00417 -raw,00417 -bom,DOOR,00417,acme,4 " + NO_LEAD,
        "-bom,DOOR,LATCH-01,smelt,1 bom,DOOR,LATCH-01B,smelt,1",
        "-bom,DOOR,00417,acme,4 bom,DOOR,00418,acme,4 part,00418",
        "notice,N,INGOT,smelt,H-1,x,@-1 notice,N,INGOT,Birch,H-1,x,@-1",
        "notice,N,TAPE,acme,004711,x,@-1 notice,N,LATCH-01,smelt,h-77,x,@9",
        "notice,N,LATCH-01,smelt,H-78,x,@-1 notice,N,DOOR,acme,2026/0412,x,@-1",
        "lot_input,DOOR,S-2,LATCH-01,smelt,* lot_input,DOOR,LOT-A,SHIM,smelt,K",
        "shipment,LATCH-01,H-77,Air,@-1 shipment,OLD-HATCH,7,Air,@-900",
        "-shipment,DOOR,S-1,Air,@-9 shipment,DOOR,s-1,Air,@-9",
        "coming_line,DOOR,GLUE,Alder,@30 declaration,GLUE,Alder,svhc,none,@90,x",
        "restricted,svhc,7789-06-2,ours restricted,svhc,-,ours restricted,svhc,lead~free,ours",
        "restricted,svhc,lead\u00a0free,ours"
      })
  void anHonestWriteIsTaken(String change) throws Exception {
    TestApi.Reply reply = write(change);
    assertThat(reply.status()).as(reply.response().body()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "notice,N,TAPE,ALDER,*,x,@-1 | if the maker is Alder",
        "notice,N,TAEP,Alder,*,x,@-1 | if it is \"TAPE\"",
        "notice,N,LATCH-1,smelt,*,x,@-1 | if it is \"LATCH-01\"",
        "notice,N,417,acme,*,x,@-1 | if it is \"00417\"",
        "part,417 notice,N,417,acme,*,x,@-1 | would not count for \"00417\"",
        "declaration,00417,acme,svhc,lead,@9,x | would never be read",
        "notice,N,00417,acme,*,x,@-1 notice,N,TAPE,acme,*,x,@-1 |",
        "notice,N,TAPE,Alder,*,x,@-1 notice,N,LATCH-01,smelt,*,x,@-1 |"
      })
  void aNoticeIsJudgedByLinesThatHaveLeftTheBills(String notices, String why) throws Exception {
    String lines = " bom,DOOR,00417,acme,4 bom,DOOR,LATCH-01,smelt,1 bom,DOOR,TAPE,Alder,3";
    String parts = " part,00417 raw,00417 raw,TAPE" + lines;
    String start = "part,DOOR outside,Alder bom,DOOR,KNOB,smelt,1 shipment,DOOR,S-1,Air,@-9";
    String retired = parts.replace(" ", " -").strip();
    for (boolean isOneWrite : List.of(false, true)) {
      acme.set(StandardRules.text(), FactChange.of(start + parts).added());
      if (!isOneWrite) {
        assertThat(write(retired).status()).isEqualTo(200);
      }
      TestApi.Reply reply = write(isOneWrite ? retired + " " + notices : notices);
      if (why == null) {
        assertThat(reply.status()).as(reply.response().body()).isEqualTo(200);
        assertThat(reply.response().body()).doesNotContain("further up");
      } else {
        assertThat(problems(reply)).contains(why);
      }
    }
  }

  @Test
  void aRenamedMakerDoesNotLeaveItsNoticeToALostLine() throws Exception {
    acme.set(
        StandardRules.text(),
        TRACED.stream().filter(fact -> !fact.startsWith("lot_input")).toList());
    String renamed = "-bom,DOOR,TAPE,Alder,3 bom,DOOR,TAPE,Birch,3 -outside,Alder outside,Birch";
    assertThat(problems(write(renamed))).contains("if the maker is Birch");
  }

  @Test
  void aMakerWhoseLotsAreLettersIsAskedOnce() throws Exception {
    FactChange first = FactChange.of("lot_input,DOOR,S-2,LATCH-01,smelt,ABX");
    assertThat(acme.post("", first).status()).isEqualTo(400);
    assertThat(acme.post("?skip_check=names", first).status()).isEqualTo(200);
    assertThat(write("lot_input,DOOR,S-3,LATCH-01,smelt,ABY").status()).isEqualTo(200);
  }

  @Test
  void anInputsMakerThatLeavesOutsideIsNamed() throws Exception {
    TestApi.Reply reply =
        acme.post(
            "?skip_check=names,revocations",
            FactChange.of("-outside,Alder -bom,DOOR,TAPE,Alder,3"));
    assertThat(reply.json().at("/warnings/0/message").asText()).contains("\"Alder\" is neither");
  }

  @Test
  void aWiderTableIsRefusedAndOneThatIsThereStaysGuarded() throws Exception {
    String wider =
        StandardRules.text().replace("document: text).", "document: text, remark: text = \"\").");
    assertThat(problems(acme.api.asOwner("PUT /rules", wider))).contains("standard columns");
    acme.set(wider, TRACED);
    assertThat(problems(write("-notice,N-1,00417,acme,*,cracks,@-3"))).contains("1 row of notice");
    assertThat(write("shipment,DOOR,S-2,Air,@-1").json().at("/warnings/0/message").asText())
        .contains("standard columns");
  }

  @Test
  void aSmallWriteReadsFewOfManyLinesAndLots() throws Exception {
    Set<String> facts = new TreeSet<>(TRACED);
    for (int i = 0; i < 20_000; i++) {
      facts.add("bom,DOOR,BAR-%d,smelt,1".formatted(i));
      facts.add("shipment,DOOR,SN-%d,Air,2026-01-01".formatted(i));
      facts.add("lot_input,DOOR,SN-%d,LATCH-01,smelt,U-%1$d".formatted(i));
    }
    acme.set(StandardRules.text(), facts);
    List<String> notices = new ArrayList<>(List.of("notice,N,DOOR,acme,SN-77,x,@-1"));
    notices.add("notice,N,LATCH-01,smelt,U-123456,x,@-1");
    IntStream.range(0, 50).forEach(i -> notices.add("notice,N,SPRING,smelt,S-" + i + ",x,@-1"));
    for (String change :
        List.of(
            String.join(" ", notices),
            "shipment,DOOR,SN-X1,Air,@-1 lot_input,DOOR,SN-X1,LATCH-01,smelt,U-5")) {
      acme.factsRead.reset();
      assertThat(write(change).status()).isEqualTo(200);
      assertThat(acme.factsRead.sum()).as(change).isLessThan(10_000);
    }
  }
}
