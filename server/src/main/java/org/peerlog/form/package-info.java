/**
 * Forms: the saved queries that a client asks by name. The origin fills in a form's query, and may
 * work out other rows from its answer, as it does for {@code order by}. Start with {@link
 * org.peerlog.form.Form}. It depends on the engine's API, and knows nothing of HTTP.
 */
package org.peerlog.form;
