#include "load/command/own_session.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "os/system_error.h"

namespace shardnat::load {
namespace {

// `signals` are blocked, and include SIGCHLD.
[[noreturn]] void MirrorChild(pid_t child, const sigset_t& signals) {
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    const int signal_number = sigwaitinfo(&signals, nullptr);
    if (signal_number > 0 && signal_number != SIGCHLD) kill(child, signal_number);
  }
  if (WIFEXITED(status)) _exit(WEXITSTATUS(status));
  sigprocmask(SIG_UNBLOCK, &signals, nullptr);
  raise(WTERMSIG(status));
  _exit(EXIT_FAILURE);
}

}  // namespace

absl::Status ContinueInOwnSession() {
  sigset_t signals{};
  sigset_t original_mask{};
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGCHLD})
    sigaddset(&signals, signal_number);
  sigprocmask(SIG_BLOCK, &signals, &original_mask);
  signal(SIGCHLD, SIG_DFL);
  const pid_t child = fork();
  if (child > 0) MirrorChild(child, signals);
  sigprocmask(SIG_SETMASK, &original_mask, nullptr);
  RETURN_IF_ERROR(os::CheckSystemCall(child, "cannot fork"));
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  signal(SIGPIPE, SIG_IGN);  // A closed output must not prevent the removal of the cluster.
  return os::CheckSystemCall(setsid(), "cannot create a session");
}

}  // namespace shardnat::load
