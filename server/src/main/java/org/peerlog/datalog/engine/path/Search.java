package org.peerlog.datalog.engine.path;

import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.value.SecretSeed;

/** The calls that share their evaluation of a subgoal: those with one return address and tag. */
record Search(int address, long scrambledTag) {
  /** The calls that visits make. */
  static final Search OF_VISITS = new Search(-1, 0);

  static Search of(CallHeader header, long tag) {
    return new Search(
        header.addressNumber(), header.address().traced() ? 0 : SecretSeed.scramble(tag));
  }
}
