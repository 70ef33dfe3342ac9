package org.peerlog.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.client.Changes;
import org.peerlog.client.InstallFlag;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;

/**
 * Taking newer standard rules keeps what a member chose, and no install widens an export unasked.
 */
class RulesUpgradeTest {
  private static final String NEW = StandardRules.text();
  private static final String OLD = StandardRules.releases().getLast();
  private static final String OWN =
      "% Our recalls \uD83D\uDE80.\nstatus(P, recalled) :- recall(P).\n.decl recall(part: text).\n";

  @SuppressWarnings("NullAway.Init") // Set before any test runs.
  private static InProcessCluster cluster;

  @TempDir
  @SuppressWarnings("NullAway.Init") // Set before any test runs.
  private static Path scratch;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        new InProcessCluster(
            scratch.resolve("cluster"),
            List.of(
                "old", "narrow", "own", "rival", "kept", "edited", "deleted", "closed", "busy",
                "waiving", "early"));
    cluster.owner("rival").installRules(NEW);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aPeerWithTheOpenRulesIsWarnedAndOneCommandClosesThem() throws Exception {
    PeerClient old = member("old", OLD + OWN);
    old.write(new Changes().add("recall", "K"));
    assertThat(rivalReads("uses@old(bolt, rival, A)")).containsExactly(List.of("K"));
    assertThat(old.get("/status").path("warnings").toString())
        .contains("any member", "peerlog rules upgrade");

    assertThat(cluster.run("old", "rules", "upgrade", "--dry-run").expect(0).out())
        .isEqualTo(NEW + OWN);
    assertThat(old.rules()).isEqualTo(OLD + OWN);
    cluster.run("old", "rules", "upgrade").expect(0);
    assertThat(old.rules()).isEqualTo(NEW + OWN);
    assertThat(old.get("/status").path("warnings")).isEmpty();
    assertThat(rivalReads("uses@old(bolt, rival, A)")).isEmpty();
    assertThat(rivalReads("status@old(\"K\", S)")).contains(List.of("recalled"));
  }

  @Test
  void aFormRefusesRulesFromBeforeTheLastReleaseUnlessItAsksOfThePast() throws Exception {
    PeerClient early = member("early", StandardRules.releases().get(4));
    Query audit = Query.ofForm("upstream").with("part", "K");
    assertThat(cluster.run("early", "audit", "K").expect(2).err())
        .contains("peerlog rules upgrade");
    assertThat(early.ask(Query.ofForm("upstream.query").with("part", "K")).rows()).hasSize(1);
    assertThat(early.ask(audit.asOf(Map.of("early", early.status().version()))).rows()).hasSize(2);

    cluster.run("early", "rules", "upgrade").expect(0);
    cluster.run("early", "audit", "K").expect(6);
  }

  @Test
  void storedWaiversCountBeforeAndAfterTheyGainAScope() throws Exception {
    PeerClient waiving = member("waiving", StandardRules.releases().get(2));
    cluster.owner("rival").write(new Changes().add("raw", "bolt"));
    waiving.write(new Changes().add("waiver", "bolt", "rival", "stock", "Dana", "2099-01-01"));
    assertThat(cluster.run("waiving", "audit", "K").out()).contains("waived by Dana");

    Path scoped =
        Files.writeString(
            scratch.resolve("waiver.csv"),
            "part,maker,reason,by,until,Product\nbolt,rival,stock,Dana,2099-01-01,K\n");
    assertThat(cluster.run("waiving", "sync", scoped).expect(2).err())
        .contains("peerlog rules upgrade")
        .doesNotContain("ignore");

    cluster.run("waiving", "rules", "upgrade").expect(0);
    cluster.run("waiving", "sync", "--dry-run", scoped).expect(0);
    assertThat(waiving.rules()).isEqualTo(NEW);
    assertThat(cluster.run("waiving", "audit", "K").out()).contains("waived by Dana");
    assertThat(
            cluster
                .run("waiving", "query", "--format", "csv", "?- waiver(P, M, R, B, U, \"\", \"\").")
                .out())
        .contains("bolt,rival,stock,Dana,2099-01-01");
  }

  @Test
  void anOwnRuleWithTooFewColumnsIsToldWhatToAdd() {
    String own = "excused(P) :- waiver(P, _, _, _, _).";
    assertThatThrownBy(() -> new StandardUpgrade(StandardRules.releases().get(2) + own).text())
        .hasMessageContainingAll(
            "nothing was installed", "`waiver` has 7 columns, not 5", "`_` fills");
  }

  @Test
  void installingTheBareStandardRulesKeepsNarrowedExportsAndOwnRules() throws Exception {
    String bill = "component@narrow(\"K\", P, _, _, _)";
    PeerClient narrow = member("narrow", narrowed(OLD) + OWN);
    Path standard = Files.writeString(scratch.resolve("standard.dl"), NEW);
    for (int round = 0; round < 2; round++) {
      cluster.run("narrow", "rules", "install", standard).expect(round == 0 ? 0 : 2);
      assertThat(narrow.rules()).contains("catalogue", OWN);
      assertThat(rivalReads(bill)).isEmpty();
    }

    assertThatThrownBy(() -> narrow.installRules(NEW))
        .hasMessageContaining("more be read of component");
    assertThat(
            cluster
                .run("narrow", "rules", "install", standard, "--discard-own-rules")
                .expect(2)
                .err())
        .contains("component", "--widen");
    assertThat(rivalReads(bill)).isEmpty();
    cluster.run("narrow", "rules", "install", standard, "--discard-own-rules", "--widen").expect(0);
    assertThat(rivalReads(bill)).containsExactly(List.of("bolt"));

    for (String wider :
        List.of(".export bom.", ".export uses to rival.", ".mode component(?, +, ?, ?, ?).")) {
      assertThatThrownBy(() -> narrow.installRules(NEW + wider))
          .hasMessageContaining("?widen=true");
    }
    narrow.installRules(NEW + ".export uses to rival.", OptionalLong.empty(), true);
  }

  @Test
  void theCommandLineWidensNoProgramUnasked() throws Exception {
    String declared = ".decl n(x: int, y: int). ";
    PeerClient own = cluster.owner("own");
    own.installRules(declared + ".export n to old. .mode n(+, ?).");
    own.write(new Changes().add("n", 1, 2));
    assertThatThrownBy(() -> own.installRules(declared + ".export n. .mode n(+, ?)."))
        .hasMessageContaining("more be read of n");
    assertThatThrownBy(() -> own.installRules(declared + ".export n to old, rival. .mode n(+, ?)."))
        .hasMessageContaining("more be read of n");
    Path file = scratch.resolve("own.dl");
    for (String wider : List.of(".export n to old.", ".export n to old, rival. .mode n(+, ?).")) {
      cluster.run("own", "rules", "install", Files.writeString(file, declared + wider)).expect(2);
    }
    cluster
        .run(
            "own",
            "rules",
            "install",
            Files.writeString(file, declared + ".export n to old. .mode n(+, +)."))
        .expect(0);
    cluster.run("own", "rules", "install", Files.writeString(file, declared)).expect(0);
    assertThat(cluster.run("own", "rules", "upgrade").expect(2).err())
        .contains("not built on the standard");
  }

  @Test
  void whatAMemberLeftOutOrChangedStaysSo() {
    String changed =
        OLD.replace("accepted(\"AS9100\").", "accepted(nadcap).")
            .replace("part(P), certificate_of(", "part(P), vetted(P), certificate_of(")
            .replace(
                "accepted, uses, buys_from.",
                "accepted, vetted, uses.\n.export buys_from to \"rivet-co\". vetted(k).");
    assertThat(new StandardUpgrade(changed).text())
        .contains(
            "% Left out: accepted(\"AS9100\").",
            "% Left out: accepted(\"EN 9100\").", "% Left out: certified(P)")
        .contains("\naccepted(nadcap).", "vetted(P), certificate_of(", "\n.export vetted.")
        .contains(
            ".export catalogue, uses, sharer, waived to self.",
            ".export buys_from to \"rivet-co\".");
    assertThat(new StandardUpgrade(OLD).text()).isEqualTo(NEW);
  }

  @Test
  void anUpgradeThatCannotKeepTheMembersRulesNamesThem() {
    String edited = OLD.replace("accepted(S), Expires < today", "accepted(S), Expires <= today");
    assertThatThrownBy(() -> new StandardUpgrade(edited).text()).hasMessageContaining("expired on");
    assertThatThrownBy(() -> new StandardUpgrade(OLD + "standard(iso).").text())
        .hasMessageContaining("your relation standard");
    assertThatThrownBy(() -> new StandardUpgrade(OLD + ".decl product(id: text).").text())
        .hasMessageContaining("your relation product");
  }

  @Test
  void noFormOfTheStandardRulesDropsAMembersOwnUnasked() throws Exception {
    PeerClient peer = member("kept", NEW + OWN);
    for (String standard : List.of(NEW.replace("\n", "\r\n"), "% From the wiki.\n" + NEW)) {
      Path file = Files.writeString(scratch.resolve("saved.dl"), standard);

      String cause =
          standard.startsWith("% From the wiki.")
              ? "undo your own changes"
              : "newest standard rules already";
      assertThat(cluster.run("kept", "rules", "check", file).expect(2).err()).contains(cause);
      assertThat(cluster.run("kept", "rules", "install", file).expect(2).err()).contains(cause);
      assertThatThrownBy(() -> peer.installRules(standard, InstallFlag.WIDEN))
          .hasMessageContaining("undo your own changes to status");
    }
    assertThatThrownBy(() -> peer.installRules(OLD, InstallFlag.WIDEN))
        .hasMessageContaining("--discard-own-rules");
    assertThatThrownBy(() -> peer.beginAfresh(NEW)).hasMessageContaining("can't begin afresh");
    assertThat(peer.rules()).isEqualTo(NEW + OWN);

    peer.installRules(NEW.replace("accepted(\"EN 9100\").", ""), InstallFlag.DISCARD_OWN_RULES);
    assertThatThrownBy(() -> peer.installRules(NEW)).hasMessageContaining("changes to accepted");
  }

  @Test
  void aStatementThatBecameACommentNeverStaysWithExitCodeZero() throws Exception {
    PeerClient peer = member("edited", NEW);
    Path file = Files.writeString(scratch.resolve("edited.dl"), NEW + "% .export bom to rival.");
    peer.installRules(NEW + ".export bom to rival.", InstallFlag.WIDEN);
    cluster.run("edited", "rules", "install", file).expect(0);
    assertThat(peer.rules()).isEqualTo(Files.readString(file));

    peer.installRules(NEW + "accepted(iso).");
    Files.writeString(file, NEW + "% accepted(iso).");
    assertThat(cluster.run("edited", "rules", "install", file).expect(2).err())
        .contains("--discard-own-rules");
  }

  @Test
  void aLastOwnStatementThatWasDeletedNeverStaysWithExitCodeZero() throws Exception {
    PeerClient peer = member("deleted", NEW + "accepted(iso).");
    Path file = Files.writeString(scratch.resolve("deleted.dl"), NEW);
    assertThat(cluster.run("deleted", "rules", "install", file).expect(2).err())
        .contains("--discard-own-rules");
    cluster.run("deleted", "rules", "install", file, "--discard-own-rules").expect(0);
    assertThat(peer.rules()).isEqualTo(NEW);
    cluster.run("deleted", "rules", "install", file).expect(0);
  }

  @Test
  void rulesReplaceThoseThatWereReadAtAnyVersionAndNoOthers() throws Exception {
    PeerClient peer = member("busy", NEW + OWN);
    long version = peer.status().version();
    peer.awaitEarlierWrites();
    assertThatThrownBy(() -> peer.replaceRules(NEW, NEW + "accepted(iso)."))
        .hasMessageContaining("the rules have changed");
    assertThat(peer.replaceRules(NEW + OWN, NEW + OWN + "accepted(iso).")).isEqualTo(version + 1);
  }

  @Test
  void aCheckAndAnInstallBothRefuseEveryWayToShowAPrivateRelation() throws Exception {
    String closed = ".decl price(part: text, cents: int). .decl part(id: text). .export part.\n";
    PeerClient peer = cluster.owner("closed");
    peer.installRules(closed);
    for (String opening :
        List.of(
            ".export price.",
            "shown(P, C) :- price(P, C). .export shown.",
            "shown(P, C) :- price@closed(P, C). .export shown to rival.",
            "step(P) :- part(P), not price(P, 0). shown(P) :- step(P). .export shown.",
            "shown(N) :- N = sum { C, P : price(P, C) }. .export shown.")) {
      assertThatThrownBy(() -> peer.checkRules(closed + opening)).hasMessageContaining("--widen");
      assertThatThrownBy(() -> peer.installRules(closed + opening)).hasMessageContaining("--widen");
      peer.checkRules(closed + opening, InstallFlag.WIDEN);
    }
    peer.installRules(closed + "listed(P) :- part(P). .decl note(n: int). .export listed, note.");
  }

  private static String narrowed(String rules) {
    return rules.replace(
        ".export source, component,", ".export component to narrow.\n.export source,");
  }

  private static PeerClient member(String name, String rules) throws Exception {
    PeerClient peer = cluster.owner(name);
    peer.installRules(rules);
    peer.write(new Changes().add("bom", "K", "bolt", "rival", 1));
    return peer;
  }

  private static List<List<Object>> rivalReads(String call) throws Exception {
    return cluster.owner("rival").ask(Query.of("?- " + call + ".")).rows();
  }
}
