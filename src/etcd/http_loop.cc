#include "etcd/http_loop.h"

#include <array>

#include "absl/strings/strip.h"
#include "base/check.h"
#include "base/status.h"

namespace shardnat::etcd {
namespace {

int64_t RoundUpToMilliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

std::string DescribeHttpError(int64_t http_status, std::string_view body) {
  // etcd 3.4 disables the gateway by default when it is started with --config-file.
  if (http_status == 404) body = "the JSON gateway is disabled; set enable-grpc-gateway to true";
  // The gateway connects to its own member, and presents the server certificate as a client's.
  if (http_status == 503 && body.find("\"connection ") != std::string_view::npos) {
    body =
        "the JSON gateway cannot connect to its own member; with client-cert-auth, etcd's server "
        "certificate needs the extended key usage clientAuth as well as serverAuth";
  }
  return fmt::format("HTTP status {}: {:.200}", http_status, body.substr(0, body.find('\n')));
}

CURLM* CreateMultiHandle() {
  SHARDNAT_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
  CURLM* multi = curl_multi_init();
  SHARDNAT_CHECK(multi != nullptr);
  // The default size of the cache would close the idle connections of the Preconnector.
  curl_multi_setopt(multi, CURLMOPT_MAXCONNECTS, 128L);
  return multi;
}

}  // namespace

class HttpLoop::Transfer {
 public:
  Transfer(TransferId id, Request request, const ClientConfig& config, CURLM* multi)
      : id_(id),
        request_(std::move(request)),
        endpoint_(absl::StripSuffix(
            config.endpoints[request_.member_index % config.endpoints.size()], "/")),
        multi_(multi) {
    curl_easy_setopt(easy_, CURLOPT_URL, (endpoint_ + std::string(request_.path)).c_str());
    curl_easy_setopt(easy_, CURLOPT_POSTFIELDS, request_.body.c_str());
    curl_easy_setopt(easy_, CURLOPT_TIMEOUT_MS, RoundUpToMilliseconds(request_.timeout));
    // With HTTP/1.1 a timeout closes the connection; HTTP/2 would keep using a dead one.
    curl_easy_setopt(easy_, CURLOPT_HTTP_VERSION, int64_t{CURL_HTTP_VERSION_1_1});
    curl_easy_setopt(easy_, CURLOPT_PROXY, "");
    curl_easy_setopt(easy_, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(easy_, CURLOPT_ERRORBUFFER, error_text_.data());
    curl_easy_setopt(easy_, CURLOPT_WRITEFUNCTION, &ReceiveBytes);
    curl_easy_setopt(easy_, CURLOPT_WRITEDATA, this);
    curl_easy_setopt(easy_, CURLOPT_PRIVATE, this);
    if (!config.ca_file.empty()) {
      curl_easy_setopt(easy_, CURLOPT_CAINFO, config.ca_file.c_str());
      curl_easy_setopt(easy_, CURLOPT_CAPATH, nullptr);
    }
    if (!config.certificate_file.empty()) {
      curl_easy_setopt(easy_, CURLOPT_SSLCERT, config.certificate_file.c_str());
      curl_easy_setopt(easy_, CURLOPT_SSLKEY, config.key_file.c_str());
    }
    SHARDNAT_CHECK(curl_multi_add_handle(multi_, easy_) == CURLM_OK);
  }

  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;

  ~Transfer() {
    curl_multi_remove_handle(multi_, easy_);
    curl_easy_cleanup(easy_);
  }

  TransferId id() const { return id_; }

  void ReportCompletion(CURLcode code) {
    int64_t http_status = 0;
    curl_easy_getinfo(easy_, CURLINFO_RESPONSE_CODE, &http_status);
    if (code == CURLE_OK && http_status == 200) {
      request_.on_completion(std::move(response_));
      return;
    }
    const std::string cause =
        code == CURLE_OK ? DescribeHttpError(http_status, response_) : error_text_.data();
    request_.on_completion(
        MakeError(absl::StatusCode::kUnavailable, "etcd at {}: {}", endpoint_, cause));
  }

 private:
  static size_t ReceiveBytes(char* data, size_t /*unit_size*/, size_t size, Transfer* transfer) {
    std::string& response = transfer->response_;
    size_t search_offset = response.size();
    response.append(data, size);
    while (transfer->request_.on_line) {
      const size_t end = response.find('\n', std::exchange(search_offset, 0));
      if (end == std::string::npos) break;
      if (!transfer->request_.on_line(std::string_view(response).substr(0, end))) return 0;
      response.erase(0, end + 1);
    }
    return size;
  }

  TransferId id_;
  Request request_;
  std::string endpoint_;
  CURLM* multi_;
  CURL* easy_ = curl_easy_init();
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  std::string response_;
};

HttpLoop::HttpLoop(ClientConfig config)
    : config_(std::move(config)),
      multi_(CreateMultiHandle(), curl_multi_cleanup),
      thread_([this](const std::stop_token& stop_token) { RunLoop(stop_token); }) {}

HttpLoop::~HttpLoop() {
  thread_.request_stop();
  curl_multi_wakeup(multi_.get());
}

void HttpLoop::ScheduleTask(Duration delay, std::function<void()> task) {
  const std::lock_guard lock(task_mutex_);
  tasks_.emplace(Time::clock::now() + delay, std::move(task));
  curl_multi_wakeup(multi_.get());
}

HttpLoop::TransferId HttpLoop::StartTransfer(Request request) {
  const TransferId id{++transfer_count_};
  transfers_[id] = std::make_shared<Transfer>(id, std::move(request), config_, multi_.get());
  return id;
}

void HttpLoop::RunLoop(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const Duration idle_time = RunDueTasks();
    curl_multi_poll(multi_.get(), nullptr, 0, RoundUpToMilliseconds(idle_time), nullptr);
    int running_count = 0;
    curl_multi_perform(multi_.get(), &running_count);
    CompleteTransfers();
  }
}

// Returns the time until the next task.
Duration HttpLoop::RunDueTasks() {
  while (true) {
    std::unique_lock lock(task_mutex_);
    if (tasks_.empty()) return 1h;
    const Duration delay = tasks_.begin()->first - Time::clock::now();
    if (delay > 0s) return delay;
    const auto task = tasks_.extract(tasks_.begin());
    lock.unlock();
    task.mapped()();
  }
}

void HttpLoop::CompleteTransfers() {
  int queued_count = 0;
  while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &queued_count)) {
    Transfer* transfer = nullptr;
    curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &transfer);
    transfers_.extract(transfer->id()).mapped()->ReportCompletion(message->data.result);
  }
}

}  // namespace shardnat::etcd
