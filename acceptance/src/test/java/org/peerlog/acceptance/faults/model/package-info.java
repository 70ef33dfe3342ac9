/** The data, the rules and the right answers, worked out by hand with no code of the engine. */
package org.peerlog.acceptance.faults.model;
