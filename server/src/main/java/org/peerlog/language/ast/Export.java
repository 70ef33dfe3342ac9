package org.peerlog.language.ast;

import java.util.Set;
import org.peerlog.value.Text;

/** Who may call a relation, besides its owner's own rules. */
public sealed interface Export {
  record Private() implements Export {}

  record Public() implements Export {}

  record To(Set<Text> peers) implements Export {}

  /** Both the peer where the query was asked and the peer that makes the call must be let in. */
  default boolean admits(Text origin, Text caller) {
    return switch (this) {
      case Private _ -> false;
      case Public _ -> true;
      case To(var peers) -> peers.contains(origin) && peers.contains(caller);
    };
  }
}
