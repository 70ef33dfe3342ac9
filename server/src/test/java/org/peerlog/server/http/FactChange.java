package org.peerlog.server.http;

import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Facts to remove and to add, as {@link StoredPeer} writes them. */
record FactChange(List<String> removed, List<String> added) {
  /**
   * A door with an own hinge, a revoked own pin, a member's latch, and a non-member's revoked tape.
   * The pin rests on Acme's site certificate.
   */
  static final List<String> DOOR =
      of("""
      part,DOOR part,HINGE part,00417 part,TAPE raw,00417 raw,TAPE product,DOOR
      bom,DOOR,HINGE,acme,2 bom,DOOR,LATCH,smelt,1 bom,DOOR,TAPE,Alder,3 bom,HINGE,00417,acme,4
      outside,Alder standard,AS9100D
      site_certificate,acme,AS9100,1,BSI,@-900,@900 site_certificate,Alder,AS9100,2,BSI,@-900,@900
      certificate,HINGE,AS9100,@500,@-500
      revoked,00417,AS9100,@-20 revoked,TAPE,AS9100,@-20
      """)
          .added();

  /** Facts between spaces. One that starts with - is removed, and {@code @-3} is three days ago. */
  static FactChange of(String text) {
    String dated =
        Pattern.compile("@(-?\\d+)")
            .matcher(text)
            .replaceAll(day -> StoredPeer.TODAY.plusDays(Long.parseLong(day.group(1))).toString());
    List<String> all =
        Stream.of(dated.split("\\s+")).filter(fact -> !fact.isEmpty()).distinct().toList();
    return new FactChange(
        all.stream().filter(fact -> fact.startsWith("-")).map(fact -> fact.substring(1)).toList(),
        all.stream().filter(fact -> !fact.startsWith("-")).toList());
  }

  List<String> relations() {
    return StoredPeer.relationsOf(Stream.concat(removed.stream(), added.stream()).toList());
  }

  NavigableSet<String> appliedTo(Collection<String> facts) {
    NavigableSet<String> after = new TreeSet<>(facts);
    removed.forEach(after::remove);
    after.addAll(added);
    return after;
  }
}
