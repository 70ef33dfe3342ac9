package org.peerlog.supply.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.InProcessCluster.Result;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;
import org.peerlog.peer.disclosure.GuessBudgets;

/**
 * Acme's DOOR has a BAR of the mill's. Its serial number sn-1 has the heat h-7, and SN-2 has H-8.
 */
class TraceCommandsTest {
  private static final String INPUTS = "lot_input|part,lot,input,maker,input_lot/";
  private static final String NOTICES = "notice|id,part,maker,lot,kind,day/";
  private static final String SHIPMENTS = "shipment|part,lot,customer,day/";
  private static final String DECLARATIONS = "declaration|part,maker,topic,value,until,document/";
  private static final String RESTRICTED = "restricted|topic,value,list/";
  private static final String BOM = "bom|assembly,part,supplier,quantity/";
  private static final String BAD_HEAT = NOTICES + "N-1,BAR,self,H-7,inclusions,2020-01-01";

  private static InProcessCluster cluster;
  private final Path folder;

  TraceCommandsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @BeforeAll
  static void found(@TempDir Path root) throws Exception {
    cluster =
        new InProcessCluster(root, List.of("acme", "mill", "elder", "nosy", "big", "wide", "bulk"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void reset() throws IOException {
    List<String> sync = List.of("sync", "--allow-withdrawals");
    run(
            "mill",
            sync,
            "part|id/BAR/ORE",
            "raw|part/ORE",
            BOM + "BAR,ORE,mill,1",
            NOTICES,
            INPUTS + "BAR,H-7,ORE,self,pit-1",
            DECLARATIONS + "*,self,origin,DE,2099-01-01,letter")
        .expect(0);
    run(
            "acme",
            sync,
            "part|id/DOOR",
            BOM + "DOOR,BAR,mill,1",
            NOTICES,
            RESTRICTED + "origin,CN,embargo",
            INPUTS + "DOOR,sn-1,BAR,mill,h-7/DOOR,SN-2,BAR,mill,H-8",
            SHIPMENTS + "DOOR,SN-1,Air,2026-01-01/DOOR,SN-2,Jet,2026-01-02",
            DECLARATIONS + "DOOR,acme,Origin,FR,2099-01-01,letter")
        .expect(0);
  }

  /** A file is its relation, a bar, and its lines between slashes. */
  private Result run(String peer, List<String> words, String... files) throws IOException {
    List<Object> all = new ArrayList<>(words);
    for (String file : files) {
      String[] halves = file.split("\\|", 2);
      all.add(
          Files.writeString(
              folder.resolve(halves[0] + ".csv"), halves[1].replace('/', '\n') + "\n"));
    }
    return cluster.run(peer, all.toArray());
  }

  private Result load(String peer, String... files) throws IOException {
    return run(peer, List.of("load"), files);
  }

  @Test
  void aBadHeatNamesOnlyTheSerialNumberThatHasItAndItsCustomer() throws IOException {
    assertThat(cluster.run("acme", "recalls").expect(0).err()).contains("passed");
    load("mill", BAD_HEAT).expect(0);
    assertThat(cluster.run("acme", "recalls", "--auditor").expect(6).out().lines().skip(1))
        .containsExactly(
            "DOOR,SN-1,Air,BAR,mill,h-7,N-1,mill,inclusions,affected,finding,\"\",yes");
    cluster.run("acme", "recalls", "DOOR", "sn-2").expect(0);
    assertThat(cluster.run("acme", "recalls", "DOOR", "SN-3").expect(6).out())
        .contains("possibly affected");
    cluster.run("acme", "recalls", "DOOR").expect(2);
    cluster.run("acme", "recalls", "DOOR", " ").expect(2);
  }

  @Test
  void aScreenShowsEveryValueAndNeedsAList() throws IOException {
    assertThat(cluster.run("acme", "screen", "ORIGIN").expect(0).err()).contains("DE (2), FR (1)");
    load("mill", DECLARATIONS + "ORE,mill,origin,cn,2020-01-01,old").expect(0);
    assertThat(cluster.run("acme", "screen", "origin", "DOOR").expect(6).out())
        .contains("ORE,mill,cn,embargo,restricted,DOOR", "ORE,mill,\"\",\"\",undeclared,DOOR");
    assertThat(cluster.run("acme", "screen", "svhc").expect(2).err()).contains("`restricted`");
  }

  @Test
  void aNonMembersStarDoesNotCoverAPartThatItsBuyerHasDeclaredAsItsOwn() throws IOException {
    load(
            "mill",
            "outside|supplier/zenith",
            "part|id/PIN",
            "raw|part/PIN",
            BOM + "BAR,ORE,mill,1/BAR,PIN,zenith,1",
            DECLARATIONS + "*,zenith,origin,DE,2099-01-01,letter")
        .expect(0);
    cluster.run("acme", "screen", "origin").expect(0);
    load("mill", DECLARATIONS + "PIN,mill,origin,CN,2099-01-01,letter").expect(0);
    assertThat(cluster.run("acme", "screen", "origin").expect(6).out())
        .contains("PIN,zenith,\"\",\"\",undeclared,DOOR");
  }

  @ParameterizedTest
  @CsvSource({"recalls, N-1", "screen origin, embargo"})
  void aRecordIsVerifiedAndReportedAndItsRowIsProved(String form, String cause) throws IOException {
    load("mill", BAD_HEAT, DECLARATIONS + "ORE,mill,origin,CN,2099-01-01,letter").expect(0);
    Path record = folder.resolve("record.json");
    List<String> words = List.of(form.split(" ", -1));
    cluster
        .run("acme", Stream.concat(words.stream(), Stream.of("--record", record)).toArray())
        .expect(6);
    Object[] why = Stream.concat(Stream.of("why", "--auditor", "--form"), words.stream()).toArray();
    assertThat(cluster.run("acme", why).expect(0).out())
        .contains(cause, "BAR")
        .doesNotContain("letter");
    reset();

    cluster.run("acme", "verify", record).expect(0);
    Path page = folder.resolve("report.html");
    var _ = InProcessCluster.runAlone("report", record, "-o", page);
    assertThat(Files.readString(page)).contains("NOT PASSED: it has 1 finding", cause);
    assertThat(Files.readString(page).contains("<h2>Declared values")).isEqualTo(words.size() > 1);
  }

  @Test
  void theMonitorTellsOfAnAlertOnceAndALostBillResolvesNone() throws IOException {
    assertThat(monitor()).doesNotContain("N-1");
    load(
            "mill",
            NOTICES + "N-1,ORE,mill,*,radioactive,2020-01-01",
            DECLARATIONS + "ORE,mill,origin,CN,2099-01-01,x")
        .expect(0);
    assertThat(monitor())
        .contains("2 new", "notice N-1 of mill", "DOOR lot SN-1 for Air", "on the list embargo");
    assertThat(monitor()).contains("no change");
    load("acme", SHIPMENTS + "DOOR,SN-9,Sky,2026-02-02").expect(0);
    assertThat(monitor()).contains("newly in DOOR lot SN-9 for Sky");

    run("mill", List.of("sync", "--allow-withdrawals", "--allow-removals"), BOM, INPUTS).expect(0);
    assertThat(monitor()).doesNotContain("Resolved");
    reset();
    assertThat(monitor()).contains("ORE from mill: was \"affected\"", "was \"restricted\"");
  }

  private String monitor() {
    return cluster
        .run("acme", "monitor", "--auditor", "--state", folder.resolve("state"))
        .expect(0)
        .out();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        INPUTS + "DOOR, * ,BAR,mill,H-1; inputs belong to one lot",
        INPUTS + "DOOR,SN-3,BAR,mill, ; input_lot is blank",
        SHIPMENTS + "DOOR,4.71203E+12,Air,2026-01-01; spreadsheet",
        NOTICES + "N,DOORS,acme,*,bad,2026-01-01; neither make nor buy",
        NOTICES + "N,bar,mill,*,bad,2026-01-01; if it is \"BAR\"",
        NOTICES + "N,BAR,Mill,*,bad,2026-01-01; if the maker is mill",
        DECLARATIONS + "BAR,mill,origin,DE,2099-01-01,x; only it can declare",
        DECLARATIONS + "BAR,acme,origin,DE,2099-01-01,x; neither make nor buy",
        DECLARATIONS + "*,Alder,origin,DE,2099-01-01,x; neither make nor buy",
        RESTRICTED + "origin,,embargo; value is blank"
      })
  void aRowThatWouldMatchNothingIsRefused(String file, String why) throws IOException {
    assertThat(load("acme", file).expect(2).err()).contains(why);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {INPUTS, SHIPMENTS, NOTICES, RESTRICTED})
  void droppingARowIsAWithdrawal(String empty) throws IOException {
    assertThat(load("acme", NOTICES + "OWN,ORE,mill,*,ban,2020-01-01").expect(0).err())
        .contains("further up");
    assertThat(run("acme", List.of("sync", "--allow-removals"), empty).expect(2).err())
        .contains("--allow-withdrawals");
    run("acme", List.of("sync", "--allow-withdrawals"), empty).expect(0);
  }

  @Test
  void aMappingGivesTheMakersNamesAndNumbers() throws IOException {
    Files.writeString(folder.resolve("parts.csv"), "part,maker_part,supplier\n100-B,BAR,mill\n");
    Files.writeString(folder.resolve("vendors.csv"), "vendor,supplier\nV1,mill\n");
    Path map =
        Files.writeString(
            folder.resolve("erp.conf"),
            "parts.file = parts.csv\nvendors.file = vendors.csv\nlot_input.columns.lot = Batch");
    run(
            "acme",
            List.of("load", "--map", map.toString()),
            "lot_input|part,Batch,input,maker,input_lot/DOOR,SN-5,100-B,V1,H-9",
            NOTICES + "OWN,100-B,V1,H-9,ban,2020-01-01")
        .expect(0);
    assertThat(cluster.run("acme", "recalls").expect(6).out())
        .contains("DOOR,SN-5,\"\",BAR,mill,H-9,OWN,acme");
  }

  @Test
  void aSupplierIsUnknownUntilItUpgradesItsRules() throws IOException {
    cluster.owner("elder").installRules(StandardRules.releases().get(2));
    load("elder", "part|id/PIN", "raw|part/PIN").expect(0);
    load("acme", BOM + "DOOR,PIN,elder,1").expect(0);
    assertThat(cluster.run("acme", "recalls").expect(6).out())
        .contains("PIN,elder,*", "rules upgrade");
    assertThat(cluster.run("elder", "recalls").expect(2).err()).contains("rules upgrade");
    cluster.run("elder", "monitor", "--state", folder.resolve("state")).expect(0);
    cluster.run("elder", "rules", "upgrade").expect(0);
    cluster.run("acme", "recalls").expect(0);
  }

  @Test
  void anotherMemberReadsNoShipmentAndItsReadsAreLogged() throws IOException {
    PeerClient nosy = cluster.owner("nosy");
    for (String atom :
        List.of(
            "shipped@acme(P, L, C)",
            "restricts@acme(T, V, L)",
            "own_lot@acme(P, L)",
            "form__recorded@acme(P, L, C, S, W)")) {
      assertThat(nosy.ask("?- " + atom + ".").outcome().toString())
          .containsAnyOf("denied", "unknown_relation");
    }
    load("mill", BAD_HEAT).expect(0);
    cluster.run("acme", "recalls").expect(6);
    assertThat(cluster.run("mill", "disclosures").expect(0).out()).contains("lot_input", "notice");
  }

  @Test
  void guessedLotsSpendTheBudgetEvenOfABuyer() throws IOException {
    load("nosy", "part|id/TOY", BOM + "TOY,BAR,mill,1").expect(0);
    Answer sweep =
        cluster
            .owner("nosy")
            .ask(
                """
                d(0). d(1). d(2). d(3). d(4). d(5). d(6). d(7). d(8). d(9).
                lot(L) :- d(A), d(B), d(C), d(D), N = 1000 * A + 100 * B + 10 * C + D, L = concat("H-", text(N)).
                ?- lot(L), form__holds@mill("BAR", L, Input, _, InputLot), InputLot != "*".
                """);
    assertThat(sweep.outcome().toString()).contains("denied", "too many part numbers");
    cluster.run("nosy", "recalls").expect(0);
  }

  /** These are the calls that a recall makes if it must start over without its walk. */
  @Test
  void theLotsThatABuyerHasUsedAreNoGuessesEvenIfTheirMakerTracesNone() throws IOException {
    var made = new Changes().add("part", "VAN");
    for (int i = 0; i < 2 * GuessBudgets.MISSES_A_DAY + 400; i++) {
      made.add("lot_input", "VAN", "V-" + i, "ORE", "mill", (i % 2 == 0 ? "PIT-" : "pit-") + i);
    }
    cluster.owner("bulk").installRules(StandardRules.text());
    cluster.owner("bulk").write(made);
    String calls = "?- lot_input(_, _, P, M, W), L = upper(W), form__holds@M(P, L, _, _, _).";
    assertThat(cluster.owner("bulk").ask(calls).requireComplete().missing()).isEmpty();
  }

  @Test
  void theFactsReadGrowWithTheLotsAndNotWithTheirSquare() throws IOException {
    int lots = 6_000;
    var made = new Changes().add("part", "JET").add("bom", "JET", "BAR", "mill", 1);
    for (int i = 0; i < lots; i++) {
      made.add("shipment", "JET", "sn-" + i, "Air", "2026-01-01");
      if (i % 2 == 0) {
        made.add("lot_input", "JET", "Sn-" + i, "BAR", "mill", "U-" + i);
      }
    }
    cluster.owner("big").installRules(StandardRules.text());
    cluster.owner("big").write(made);
    load("mill", BAD_HEAT).expect(0);
    Answer answer = cluster.owner("big").ask(Query.ofForm("recalls"));
    assertThat(answer.requireComplete().stats().factsRead()).isLessThan(50L * lots);
    assertThat(answer.rows()).hasSize(lots / 2);
  }

  @Test
  void recordsThatFitInNoPackAreWholeAndLongListsCountOnce() throws IOException {
    int many = 1_200;
    var made = new Changes().add("restricted", "origin", "V-7", "list").add("part", "KIT");
    made.add("declaration", "*", "wide", "origin", "DE", "2099-01-01", "").add("product", "KIT");
    for (int i = 0; i < many; i++) {
      String part = "PART-NUMBER-" + i;
      made.add("part", part).add("product", part).add("bom", part, "NAIL", "wide", 1);
      made.add("bom", "KIT", part, "wide", 1)
          .add("lot_input", "KIT", "K", "BAR", "mill", "HEAT-" + i);
      made.add("notice", "NOTICE-" + i, "KIT", "wide", "K", "bad", "2020-01-01");
      made.add("declaration", "KIT", "wide", "origin", "V-" + i, "2099-01-01", "");
    }
    PeerClient wide = cluster.owner("wide");
    wide.installRules(StandardRules.text());
    wide.write(made);
    Answer recalls = wide.ask(Query.ofForm("recalls").with("part", "KIT").with("lot", "k"));
    assertThat(recalls.requireComplete().findings()).isEqualTo(many + 1);
    Answer screen = wide.ask(Query.ofForm("screen").with("topic", "origin"));
    assertThat(screen.requireComplete().findings())
        .as("KIT's V-7, and the unknown NAIL")
        .isEqualTo(2);
    assertThat(screen.rows()).hasSizeGreaterThan(3);
    assertThatThrownBy(() -> wide.ask(Query.ofForm("screen")))
        .hasMessageContaining("takes the parameters");
  }
}
