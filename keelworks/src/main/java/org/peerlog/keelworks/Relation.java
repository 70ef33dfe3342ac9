package org.peerlog.keelworks;

import java.util.Locale;

/** The stored relations that Keelworks members declare. */
public enum Relation {
  PART("id"),
  PRODUCT("id"),
  BOM("assembly,part,supplier"),
  ROUTING("assembly,part"),
  SUBSTITUTE("part,other,supplier"),
  SOLD("part,buyer"),
  CERTIFICATE("part,standard,expires"),
  RAW("part"),
  WAIVER("part,expires"),
  /** A maker's waiver under the standard rules, whose own {@code waiver} is the auditor's. */
  CONCESSION("part,expires"),
  APPROVAL("part,expires"),
  SEALED("part"),
  KIT("part"),
  CONSUMABLE("assembly,part,supplier"),
  PACK("assembly,part,supplier");

  private final String header;

  Relation(String header) {
    this.header = header;
  }

  /** The name in the rules. */
  public String id() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The columns, as the first line of a CSV file. */
  public String header() {
    return header;
  }

  boolean isLoadedAt(Keelworks world, int peer) {
    Practice practice = world.practice(peer);
    return switch (this) {
      case PART, BOM -> true;
      case PRODUCT, SOLD -> !world.hasStandardRules();
      case ROUTING -> practice.routing();
      case SUBSTITUTE -> world.keepsSubstitutesApart(peer);
      case CERTIFICATE -> practice.certifier() == null;
      case RAW -> world.hasStandardRules();
      case WAIVER -> practice.waivers() && !world.hasStandardRules();
      case CONCESSION -> practice.waivers() && world.hasStandardRules();
      case APPROVAL -> practice.certifies();
      case SEALED -> world.sourcing(peer).seals() && !world.hasStandardRules();
      case KIT -> world.sourcing(peer).opensKits() && !world.hasStandardRules();
      case CONSUMABLE -> world.sourcing(peer).seals() && world.hasStandardRules();
      case PACK -> world.sourcing(peer).hidesOwnParts() && world.hasStandardRules();
    };
  }
}
