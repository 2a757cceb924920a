#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "http/memory_budget.h"
#include "runtime/role.h"

namespace rpstore {

// Larger inputs are parsed or formatted on `bulk_thread`, so that they delay no small request.
inline constexpr std::size_t kMaxInlineBytes = std::size_t{128} << 10;

// The parameters of a query string, or the members of a JSON object.
using Fields = std::map<std::string, std::string>;

struct HttpRequest {
  std::string method;  // "GET" for HEAD too.
  std::string path;
  Fields parameters;
  // The second and later occurrences of a parameter, which few endpoints accept.
  std::vector<std::pair<std::string, std::string>> repeated_parameters;
  std::map<std::string, std::vector<std::string>> lists;  // The parameters that may be repeated.
  std::string query;                                      // As received.
  std::string body;
  Caller caller;
  // Covers `body` and its parsed forms. A handler must grow it before it builds a large response.
  std::shared_ptr<MemoryReservation> memory;
  MemoryBudget* write_budget = nullptr;  // Bounds the mutations of large requests in the client.
  // Stops once the server has closed the connection, or the caller of a long read its side.
  std::stop_token stop_token;
  // Null unless `body` exceeds kMaxInlineBytes. Once it is set, no further mutation may be sent:
  // the caller may have given up, and written the same keys elsewhere.
  std::shared_ptr<std::atomic<bool>> abandonment_flag;
};

// Asks the server to repeat a GET once the request's reservation has this size.
struct MemoryDemand {
  std::size_t size_bytes = 0;
  std::optional<std::chrono::milliseconds> timeout;  // From the arrival of the request.
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
  // Continues `body`. The allocator reuses small parts, but maps a large string anew each time.
  std::vector<std::string> further_body_parts;
  std::string link;                           // The Link header, unless empty.
  std::string location;                       // Likewise.
  std::optional<MemoryDemand> memory_demand;  // If set, the other fields are ignored.
};

// Any thread may call it. Only the first call has an effect.
using Responder = std::function<void(HttpResponse)>;

std::optional<std::string> FindField(const Fields& fields, const std::string& name);
// Leaves `value` unchanged if the field `name` is absent.
Status ParseBoolean(const Fields& fields, const std::string& name, bool& value);
// Decodes each field NAME_base64 into NAME, and refuses names that are not in `known_names`.
Status NormalizeFields(Fields& fields, const std::vector<std::string>& known_names);

HttpResponse MakeJsonResponse(const std::string& json);
// Returns the JSON members "code" and "message", without braces.
std::string FormatStatusMembers(const Status& status);
// Returns the response that reports `status`, which is not ok.
HttpResponse MakeErrorResponse(const Status& status);

// Runs `step` of a request. An exception fails that request, instead of the process.
void CatchException(const Responder& respond, bool is_write, const std::function<void()>& step);

// Fills the path and parameters of `request` from a request target.
Status ParseTarget(const std::string& target, HttpRequest& request);
// Moves each value of the parameters NAME and NAME_base64 to `lists`, for each of `list_names`.
// Refuses every other repeated parameter.
Status ExtractListParameters(HttpRequest& request, const std::vector<std::string>& list_names);
// Returns the query string `query` without the parameters NAME and NAME_base64 of `names`. The
// others keep their encoding. Requires that ParseTarget has accepted it.
std::string RemoveQueryParameters(const std::string& query, const std::vector<std::string>& names);
// Appends "name=value" with percent-encoding, after a '&' unless `query` is empty.
void AppendQueryParameter(std::string_view name, std::string_view value, std::string& query);

}  // namespace rpstore
