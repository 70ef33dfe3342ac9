package org.peerlog.keelworks;

/**
 * How a member's own rules for {@code source} part from its bills. {@link OwnSources} says what
 * that means for each part.
 *
 * @param seals it lists some bought parts without asking what is in them
 * @param hidesOwnParts it follows parts of its own without listing them
 * @param opensKits it follows some bought parts without listing them
 */
public record Sourcing(boolean seals, boolean hidesOwnParts, boolean opensKits) {
  /** Every line is both listed and followed. */
  public static final Sourcing USUAL = new Sourcing(false, false, false);

  /** Half of the members are usual, and a sixth have all three habits. */
  static Sourcing inTurn(int turn) {
    return switch (turn % 6) {
      case 0 -> new Sourcing(true, false, false);
      case 2 -> new Sourcing(false, true, false);
      case 4 -> new Sourcing(true, true, true);
      default -> USUAL;
    };
  }

  String declarations() {
    return (seals ? ".decl sealed(part: text).\n" : "")
        + (opensKits ? ".decl kit(part: text).\n" : "");
  }

  /** Added conditions on a line with part C and supplier S, as are those of {@link #ifCalled}. */
  String ifListed() {
    return (hidesOwnParts ? ", S != self" : "") + (opensKits ? ", not kit(C)" : "");
  }

  String ifCalled() {
    return seals ? ", not sealed(C)" : "";
  }
}
