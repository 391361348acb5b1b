#pragma once

#include "storage/http_message.h"
#include "storage/http_socket.h"

namespace handoff {

// Sends `request` in HTTP/1.1, with `request.url.path` as its target, and reads the response. `is_reusable` tells
// whether `socket` can take another request.
absl::StatusOr<HttpResponse> exchange_messages(HttpSocket& socket, const HttpRequest& request, bool* is_reusable);

}  // namespace handoff
