package org.peerlog.datalog.engine.path;

import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.value.SecretSeed;

/** The calls that share their evaluation of a subgoal: those with one return address and tag. */
record Search(int address, long scrambledTag) {
  static Search of(CallHeader header, long tag) {
    return new Search(
        header.addressNumber(), header.address().traced() ? 0 : SecretSeed.scramble(tag));
  }
}
