/** The faults, done to real processes on this machine. The name is that of Jepsen. */
package org.peerlog.acceptance.faults.nemesis;
