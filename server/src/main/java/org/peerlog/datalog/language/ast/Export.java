package org.peerlog.datalog.language.ast;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** Who may call a relation, besides its owner's own rules. */
public sealed interface Export {
  /**
   * Stands for the exporting peer, as {@code self} does in the text. No peer can have this name.
   */
  Text SELF = Value.of("(self)");

  record Private() implements Export {}

  record Public() implements Export {}

  record To(Set<Text> peers) implements Export {}

  /** Both the peer where the query was asked and the peer that makes the call must be let in. */
  default boolean admits(Text exporter, Text origin, Text caller) {
    return switch (this) {
      case Private _ -> false;
      case Public _ -> true;
      case To(var peers) -> lists(peers, origin, exporter) && lists(peers, caller, exporter);
    };
  }

  /** Whether it lets in every peer that the other does. */
  default boolean includes(Export other) {
    return switch (other) {
      case Private _ -> true;
      case Public _ -> this instanceof Public;
      case To(var theirs) ->
          this instanceof Public || (this instanceof To(var ours) && ours.containsAll(theirs));
    };
  }

  /** The statement that gives these relations this export. It is empty if they are private. */
  default String statement(List<String> relations) {
    String start = ".export " + String.join(", ", relations);
    return switch (this) {
      case Private _ -> "";
      case Public _ -> start + ".";
      case To(var peers) ->
          peers.stream()
              .map(peer -> peer.equals(SELF) ? "self" : "\"" + peer + "\"")
              .collect(Collectors.joining(", ", start + " to ", "."));
    };
  }

  private static boolean lists(Set<Text> peers, Text peer, Text exporter) {
    return peers.contains(peer) || (peer.equals(exporter) && peers.contains(SELF));
  }

  /** Those whom both allow. */
  default Export intersection(Export other) {
    if (this instanceof To(var ours) && other instanceof To(var theirs)) {
      var both = new HashSet<>(ours);
      both.retainAll(theirs);
      return new To(both);
    }
    return includes(other) ? other : this;
  }
}
