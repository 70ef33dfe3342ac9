package org.peerlog.keelworks;

import static org.peerlog.keelworks.graph.Parts.NONE;

import java.util.Locale;
import org.peerlog.keelworks.Ask.Form;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.SupplyGraph;

/** The main job, and the other questions that must stay fast and move little data. */
public enum Guard {
  AUDIT,
  WHERE_USED,
  TAINTED,
  CLEAN,
  COMMON,
  ONLY_IN_ONE,
  COUNTS,
  RING,
  BRAID,
  LEFT_RECURSIVE;

  /** The tier of the airframes that guards usually ask about: some thousands of sources. */
  public static final int AIRFRAME_TIER = 8;

  public String id() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Whether its question is the main audit, which the standard rules can answer too. */
  public boolean isAudit() {
    return this == AUDIT || this == RING || this == BRAID;
  }

  /** The guard's n-th question; {@code tier} sets the size of the airframes, where it has any. */
  public Ask ask(Keelworks world, int tier, int n) {
    SupplyGraph graph = world.graph();
    var dice = world.dice("guards");
    int origin = dice.below(world.scale().peers(), n, 0);
    int programme = dice.below(world.scale().programmes(), n, 1);
    int number = dice.below(graph.members().made(tier), n, 2);
    long airframe = graph.members().numbered(programme, tier, number);
    int maker = Parts.maker(airframe);
    int made = graph.members().made(maker, tier);
    long sister = Parts.of(maker, programme, tier, dice.below(made, n, 3));
    if (sister == airframe) {
      sister = Parts.of(maker, programme, tier - 1, 0);
    }
    return switch (this) {
      case AUDIT -> Ask.audit(origin, airframe);
      case WHERE_USED -> new Ask(Form.WHERE_USED, origin, graph.hubFastener(programme, n), NONE);
      case TAINTED -> new Ask(Form.TAINTED, SupplyGraph.PRODUCT_MAKER, NONE, NONE);
      case CLEAN -> new Ask(Form.CLEAN, SupplyGraph.PRODUCT_MAKER, NONE, NONE);
      case COMMON -> new Ask(Form.COMMON, origin, airframe, sister);
      case ONLY_IN_ONE -> new Ask(Form.ONLY_IN_ONE, origin, airframe, sister);
      case COUNTS -> new Ask(Form.COUNTS, origin, airframe, NONE);
      case RING -> Ask.audit(origin, graph.ringPart(number));
      case BRAID -> Ask.audit(origin, graph.braidPart(number));
      case LEFT_RECURSIVE -> new Ask(Form.LEFT_RECURSIVE, origin, airframe, NONE);
    };
  }
}
