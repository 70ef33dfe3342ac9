package org.peerlog.datalog.directory;

import java.util.List;

/**
 * The keys for the codes on a peer's writes, as its owner's placement hands them out.
 *
 * @param ownerKey the owner's public key, in Base64
 * @param checkedFromMillis a write from before the placement of this time may have a code that none
 *     of these keys made; 0 if the last write can't be such a one
 * @param wrapped each can be opened by just one of the placement's nodes
 */
public record CodeKeys(String ownerKey, long checkedFromMillis, List<String> wrapped) {
  public CodeKeys {
    wrapped = List.copyOf(wrapped);
  }
}
