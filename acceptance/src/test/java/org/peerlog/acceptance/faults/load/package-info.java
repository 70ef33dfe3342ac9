/** The clients. They record what happens, and judge nothing. */
package org.peerlog.acceptance.faults.load;
