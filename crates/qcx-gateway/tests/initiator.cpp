// A QuickFIX initiator. It sends each line of standard input, such as `35=D|11=a`, and prints
// each message that passes its session layer. Usage: initiator SETTINGS_FILE

#include <quickfix/Application.h>
#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/SocketInitiator.h>

#include <iostream>
#include <sstream>

class Bridge : public FIX::NullApplication {
 public:
  std::string password;

 private:
  void onLogon(const FIX::SessionID&) override { std::cout << "event=logon" << std::endl; }

  void toAdmin(FIX::Message& message, const FIX::SessionID&) override {
    const std::string type = message.getHeader().getField(FIX::FIELD::MsgType);
    if (type == FIX::MsgType_Logon) message.setField(FIX::FIELD::Password, password);
    if (type == FIX::MsgType_Reject) std::cout << "event=invalid\x01" << message << std::endl;
  }

  void fromAdmin(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    std::cout << "event=admin\x01" << message << std::endl;
  }

  void fromApp(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    std::cout << message << std::endl;
  }
};

int main(int, char** arguments) {
  const FIX::SessionSettings settings(arguments[1]);
  const FIX::SessionID id = *settings.getSessions().begin();
  Bridge bridge;
  bridge.password = settings.get(id).getString("Password");
  FIX::FileStoreFactory store(settings);
  FIX::SocketInitiator initiator(bridge, store, settings);
  initiator.start();
  for (std::string line; std::getline(std::cin, line);) {
    FIX::Message message;
    std::istringstream fields(line);
    for (std::string tag, value; std::getline(fields, tag, '=') && std::getline(fields, value, '|');) {
      FIX::FieldMap& header = message.getHeader();
      (tag == "35" ? header : message).setField(std::stoi(tag), value);
    }
    FIX::Session::sendToTarget(message, id);
  }
  initiator.stop();
}
