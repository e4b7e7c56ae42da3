import holdfast.Holdfast;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * Hosts an echo service, or sends each line of standard input to it on a new connection.
 *
 * <pre>
 * java -cp holdfast.jar:jna.jar Echo.java host server.pem wms
 * java -cp holdfast.jar:jna.jar Echo.java dial scanner.pem wms
 * </pre>
 */
public final class Echo {
    private Echo() {
    }

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 3 || !arguments[0].matches("host|dial")) {
            System.err.println("usage: Echo host|dial IDENTITY_FILE SERVICE");
            System.exit(2);
        }
        try (Holdfast client = Holdfast.open(Path.of(arguments[1]))) {
            if (arguments[0].equals("host")) {
                hostService(client, arguments[2]);
            } else {
                sendLines(client, arguments[2]);
            }
        }
    }

    private static void hostService(Holdfast client, String service) throws IOException {
        try (ServerSocket listener = client.listen(service)) {
            System.out.println("listening");
            while (true) {
                Socket socket = listener.accept();
                new Thread(() -> serveConnection(socket)).start();
            }
        }
    }

    private static void serveConnection(Socket socket) {
        try (socket) {
            socket.getInputStream().transferTo(socket.getOutputStream());
        } catch (IOException failure) {
            System.err.println(failure);
        }
    }

    private static void sendLines(Holdfast client, String service) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            try (Socket socket = client.dial(service)) {
                socket.setSoTimeout(10_000);
                socket.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
                socket.shutdownOutput();
                socket.getInputStream().transferTo(System.out);
                System.out.flush();
            }
        }
    }
}
