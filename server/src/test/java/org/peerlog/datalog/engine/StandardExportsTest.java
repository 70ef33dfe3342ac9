package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;
import static org.peerlog.datalog.engine.Forms.raw;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Relation;

/** Under the standard rules, nothing leads from a part up to another member's assemblies. */
class StandardExportsTest {
  private static final String BOLT_MAKER = RULES + raw("bolt");
  private static final String RIVAL = assembly("secret_jet", "bolt", "a");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "uses@b(bolt, a, X)",
        "buys_from@b(a)",
        "catalogue@b(X, _)",
        "sharer@b(X)",
        "waived@b(X, _, _, _, _, _, _)",
        "component@b(X, bolt, a, _, _)",
        "source@b(X, bolt, a)",
        "form__on_day__uses@b(bolt, a, X, today)",
        "form__on_day__catalogue@b(X, _, today)",
        "form__on_day__component@b(X, bolt, a, _, _, today)",
        "form__evidence@b(X, _, _, _, _, _, _, _)",
        "form__unit@b(X, bolt, a, _)",
        "form__added_source@b(X, bolt, a)",
        "form__inside@b(X, bolt, a)",
        "form__bill@b(X, _, _, _, _, _, _, _)",
        "form__dossier@b(X, _, _, _, _, _, _, _)",
        "form__outlook@b(X, _, _, _, _, _, _, _)"
      })
  void aCallThatLeadsUpwardIsDeniedAndNamesNoAssembly(String call) {
    var peers = new Peers(BOLT_MAKER, RIVAL);
    Peers.Answer answer = peers.asAuditor("?- " + call + ".");
    assertThat(answer.rows()).isEmpty();
    assertThat(answer.missing()).containsExactly("b denied");
    assertThat(peers.heardBy('a')).doesNotContain("secret_jet");
  }

  @Test
  void everyPublicRelationMustBeGivenAPartAndSaysNothingOfWhatIsAboveIt() {
    var peers = new Peers(BOLT_MAKER, RIVAL + "bom(secret_jet, tape, tapeco, 1). outside(tapeco).");
    List<Relation> open =
        Program.parse(RULES).relations().stream()
            .filter(
                each -> each.export() instanceof Export.Public && !each.name().equals("accepted"))
            .toList();
    assertThat(open).isNotEmpty();
    for (Relation each : open) {
      assertThat(each.modes().accept(column -> column > 0)).as(each.name()).isFalse();
      for (String known : List.of("bolt", "tape")) {
        var call = new StringBuilder("?- " + each.name() + "@b(" + known);
        IntStream.range(1, each.arity()).forEach(column -> call.append(", X").append(column));
        assertThat(peers.asAuditor(call + ").").missing()).isEmpty();
      }
    }
    assertThat(peers.heardBy('a')).contains("tapeco").doesNotContain("secret_jet");
  }

  @Test
  void aSupplierLearnsNoAssemblyFromBeingAudited() {
    var forms = new Forms(assembly("secret_jet", "gearbox", "b"), assembly("gearbox", "cog", "b"));
    forms.ask("upstream", "part", "secret_jet");
    forms.ask("expiring", "part", "secret_jet", "days", "90");
    forms.ask("quantities", "part", "secret_jet");
    forms.ask("where-used", "part", "cog", "maker", "b");
    forms.ask("portfolio");
    assertThat(forms.peers.heardBy('b')).contains("gearbox").doesNotContain("secret_jet");
  }

  @Test
  void aSuppliersRulesCannotReadWhatIsExportedToSelfWhileItsCustomerAuditsIt() {
    String curious = RULES + raw("bolt") + "status(P, A) :- uses@a(P, b, A).";
    var forms = new Forms(assembly("secret_jet", "bolt", "b"), curious);
    assertThat(forms.ask("upstream", "part", "secret_jet").missing()).containsExactly("a denied");
    assertThat(forms.peers.heardBy('b')).doesNotContain("secret_jet");
  }

  @Test
  void theWalkUpwardIsOpenToAMembersOwnAuditorsAndToThoseItChooses() {
    String walk = "?- uses@b(bolt, a, X).";
    assertThat(new Peers(BOLT_MAKER, RIVAL + ".export uses to a.").asAuditor(walk).rows())
        .containsExactly("secret_jet");
    assertThat(new Peers(BOLT_MAKER, RIVAL + ".export uses to c.").asAuditor(walk).rows())
        .isEmpty();
    assertThat(new Peers(RIVAL).asAuditor("?- uses(bolt, a, X).").rows())
        .containsExactly("secret_jet");
  }

  @Test
  void anAuditCrossesPeersWithEitherReleaseOfTheRules() {
    String old = StandardRules.releases().getLast();
    String buyer = assembly("wing", "gearbox", "b");
    String middle =
        assembly("gearbox", "cog", "c") + "bom(gearbox, tape, tapeco, 1). outside(tapeco).";
    Forms.Result current =
        new Forms(buyer, middle, RULES + raw("cog")).ask("upstream", "part", "wing");
    assertThat(current.columns(0, 6))
        .containsOnly("wing|pass", "gearbox|pass", "cog|pass", "tape|finding");
    for (Forms mixed :
        List.of(
            new Forms(buyer.replace(RULES, old), middle, old + raw("cog")),
            new Forms(buyer, middle.replace(RULES, old), RULES + raw("cog")))) {
      Forms.Result audit = mixed.ask("upstream", "part", "wing");
      assertThat(audit.missing()).isEmpty();
      assertThat(audit.rows()).hasSameElementsAs(current.rows());
    }
  }
}
