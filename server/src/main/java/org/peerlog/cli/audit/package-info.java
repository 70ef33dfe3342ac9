/** Audit records: an answer saved with all that is needed to repeat it, verify and diff. */
package org.peerlog.cli.audit;
