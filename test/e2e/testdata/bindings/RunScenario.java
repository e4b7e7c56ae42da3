import holdfast.Holdfast;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs one scenario over a socket or over the binding, with the arguments of run_scenario.py. */
public final class RunScenario {
    private RunScenario() {
    }

    public static void main(String[] arguments) throws Exception {
        byte[] data = IntStream.range(0, 20_000).mapToObj(index -> arguments[1] + " " + index + "\n").collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8);
        Socket socket = arguments[2].matches("[0-9]+") ? new Socket("127.0.0.1", Integer.parseInt(arguments[2]))
                : Holdfast.open(Path.of(arguments[2])).dial("wms");
        switch (arguments[0]) {
            case "echo_when_available" -> echoWhenAvailable(socket, data.length);
            case "stop_reader_by_shutdown" -> stopReaderByShutdown(socket, data);
            case "finish_in_shutdown_hook" -> finishInShutdownHook(socket, data);
            case "return_without_close" -> socket.getOutputStream().write(data);
            case "raise_uncaught" -> {
                socket.getOutputStream().write(data);
                throw new IllegalStateException("the scenario's failure");
            }
            case "return_before_exit_of_worker", "raise_before_exit_of_worker" -> {
                socket.getOutputStream().write(data);
                exitAfterCurrentThread();
                if (arguments[0].startsWith("raise")) {
                    throw new IllegalStateException("the scenario's failure");
                }
            }
            case "replace_handler_between_writes", "replace_handler_after_writes" -> {
                int firstSize = arguments[0].contains("between") ? 1000 : data.length;
                socket.getOutputStream().write(data, 0, firstSize);
                Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> failure.printStackTrace());
                if (firstSize < data.length) {
                    socket.getOutputStream().write(data, firstSize, data.length - firstSize);
                }
                exitAfterCurrentThread();
                throw new IllegalStateException("the scenario's failure");
            }
            case "replace_handler_in_mid_stream" -> {
                socket.getOutputStream().write(data, 0, 1000);
                Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> failure.printStackTrace());
                exitAfterCurrentThread();
                throw new IllegalStateException("the scenario's failure");
            }
            case "terminate_in_mid_stream" -> {
                socket.getOutputStream().write(data);
                sendTerminationSignal();
                Thread.sleep(600_000);
            }
            default -> throw new IllegalArgumentException("scenario=" + arguments[0]);
        }
    }

    private static void exitAfterCurrentThread() {
        Thread current = Thread.currentThread();
        new Thread(new FutureTask<>(() -> {
            current.join();
            System.exit(0);
            return null;
        })).start();
    }

    private static void sendTerminationSignal() throws IOException {
        new ProcessBuilder("sh", "-c", "kill " + ProcessHandle.current().pid()).start();
    }

    private static void echoWhenAvailable(Socket socket, int size) throws Exception {
        byte[] received = new byte[size];
        for (int offset = 0; offset < size; Thread.sleep(1)) {
            offset += socket.getInputStream().read(received, offset, socket.getInputStream().available());
        }
        socket.getOutputStream().write(received);
        socket.close();
    }

    /** From Java 21 on the threads are virtual, and the blocked readers outnumber their carriers. */
    private static void stopReaderByShutdown(Socket socket, byte[] data) throws Exception {
        ExecutorService executor = Runtime.version().feature() < 21 ? Executors.newCachedThreadPool()
                : (ExecutorService) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
        Callable<Integer> read = socket.getInputStream()::read;
        List<Future<Integer>> readers = new ArrayList<>();
        for (int index = 0; index <= Runtime.getRuntime().availableProcessors(); index++) {
            readers.add(executor.submit(read));
        }
        Thread.sleep(300);
        executor.submit(() -> {
            socket.getOutputStream().write(data);
            socket.shutdownInput();
            return null;
        }).get();
        for (Future<Integer> reader : readers) {
            if (reader.get() != -1) {
                throw new AssertionError("read returned " + reader.get() + ", expected -1");
            }
        }
        socket.close();
        executor.shutdown();
    }

    private static void finishInShutdownHook(Socket socket, byte[] data) throws Exception {
        CountDownLatch started = new CountDownLatch(1);
        CountDownLatch finished = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(new FutureTask<>(() -> {
            started.countDown();
            finished.await();
            return null;
        })));
        try (socket) {
            socket.getOutputStream().write(data, 0, 1000);
            sendTerminationSignal();
            started.await();
            Thread.sleep(300);
            socket.getOutputStream().write(data, 1000, data.length - 1000);
        } finally {
            finished.countDown();
        }
    }
}
