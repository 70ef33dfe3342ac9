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
  APPROVAL("part,expires");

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

  public boolean declaredUnder(Practice practice) {
    return switch (this) {
      case PART, PRODUCT, BOM, SOLD -> true;
      case ROUTING -> practice.routing();
      case SUBSTITUTE -> practice.substitutes();
      case CERTIFICATE -> practice.certifier() == null;
      case RAW -> false;
      case WAIVER -> practice.waivers();
      case APPROVAL -> practice.certifies();
    };
  }
}
